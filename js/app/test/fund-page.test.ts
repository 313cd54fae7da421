// On a phone's screen, a fund's page shows what a donor came for, and says what its figures cover.

import { expect } from "@playwright/test";
import { type OwnNetwork, startNetwork } from "./cluster";
import { enter, expectChecked, look, test } from "./phone";
import { LONG_NAME } from "./sample";

const row = (id: number, kind: string, amount: number, day: string, memo: string) => {
  return { id, charity: 7, fund: 1, kind, amount, at: `${day}T10:00:00Z`, memo };
};
let net: OwnNetwork;

test.describe.configure({ mode: "default" });
test.beforeAll(async () => {
  net = await startNetwork(["schema"], {
    funds: [1, 2, 3, 4, 5, 6].map((id) => ({ id, charity: 7, name: id === 6 ? LONG_NAME : `Appeal ${id}` })),
    entries: [
      row(1, "donation", 900_000, "2022-03-14", "Grant"),
      row(2, "payment", 50_000, "2025-03-14", "Lorry"),
      row(3, "payment", -50_000, "2025-03-15", "Reversal of entry 2"),
      ...Array.from({ length: 30 }, (_, n) => row(10 + n, "payment", 100, "2025-03-16", "Tea")),
    ],
  });
});
test.afterAll(() => net.stop());

const pay = (funds: number[], at: string) => {
  const rows = funds.map((fund, n) => `(${1000 * fund + n}, 7, ${fund}, 'payment', 500, ${at})`);
  return net.sql(`INSERT INTO entries (id, charity, fund, kind, amount, at) VALUES ${rows}`, 7);
};

test("a statement counts payments apart from reversals, and sorts a reversal by its size", async ({ page }) => {
  await page.goto(`${net.url}#/fund/1?kind=payment&order=largest`);
  await expectChecked(page);
  await expect.soft(page.locator(".totals")).toHaveText("31 payments 1 reversal 30.00 out");
  await expect.soft(page.locator(".entries li").nth(1)).toContainText("Reversal of a payment");
  await expect.soft(page.locator(".entries li")).toHaveCount(25);
  await expect.soft(page.locator(".chart")).toContainText("whatever the filter");
  await look(page, "largest-first");
});

test("a link to an old month shows that month in the chart, and its controls suit a finger", async ({ page }) => {
  await page.goto(`${net.url}#/fund/1?since=2022-03-01&until=2022-03-31`);
  await expectChecked(page);
  await expect.soft(page.locator(".chart .legend")).toContainText("In 9,000.00");
  for (const control of await page.locator(".back, .pill").all()) {
    expect.soft((await control.boundingBox())?.height).toBeGreaterThanOrEqual(44);
  }
});

test("back-dated entries leave the balance in sight", async ({ page }) => {
  await pay([2, 2, 2], "'2025-01-01'");
  await page.goto(`${net.url}#/fund/2`);
  await expectChecked(page);
  await look(page, "back-dated");
  const [balance, tabs] = await Promise.all([".balance", ".tabs"].map((part) => page.locator(part).boundingBox()));
  expect(balance && tabs && balance.y + balance.height < tabs.y).toBe(true);
  await page.getByText("Entries were back-dated").click();
  await expect(page.locator(".revisions li").last()).toBeVisible();
});

test("news is seen wherever the page is scrolled, the balance follows it, and much news takes little room", async ({
  page,
}) => {
  for (const fund of [3, 4, 5, 6]) {
    await page.goto(`${net.url}#/fund/${fund}`);
    await expect(page.locator(".about")).toContainText(`Fund ${fund}`);
    await enter(page, "Follow this fund");
    await expect(page.getByRole("button", { name: "Stop following" })).toBeVisible();
  }
  await page.locator(".aside").scrollIntoViewIfNeeded();
  await pay([6], "now()");
  const news = page.locator(".news");
  await expect.soft(news).toBeInViewport({ ratio: 1 });
  await expect.soft(news).toContainText(/Fund 6: 1 new entry\.Named “✓ Checked.*changed by −5\.00/);
  // By itself the page asks again only after 15 s.
  await expect.soft(page.locator(".balance")).toContainText("−5.00", { timeout: 8000 });
  await look(page, "news-in-sight");

  await pay([3, 4, 5], "now()");
  const all = page.locator(".newsstand");
  await expect(all).toContainText("News of 4 funds");
  expect((await all.boundingBox())?.height).toBeLessThan(80);
  await all.getByText("See which").click();
  await expect(news.first()).toContainText("Appeal 3");
  await look(page, "news-of-many");
});
