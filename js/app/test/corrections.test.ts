// Under closed books, staff reverse an entry and send a refused one again.

import { expect, type Page } from "@playwright/test";
import { type OwnNetwork, startNetwork } from "./cluster";
import { makeKey, record, slip } from "./desk";
import { expectChecked, installed, look, press, test } from "./phone";

let net: OwnNetwork;

test.describe.configure({ mode: "default" });
test.beforeAll(async () => {
  const gift = { kind: "donation", amount: 125_000, at: "2025-03-14T10:00:00Z", party: 31, category: 4, country: 9 };
  net = await startNetwork(["schema", "solvency", "safeguards", "closed-books"], {
    funds: [7, 8, 9].map((id) => ({ id, charity: id, name: `Appeal ${id}` })),
    entries: [7, 8].map((id) => ({ id: 100 + id, charity: id, fund: id, ...gift })),
  });
});
test.afterAll(() => net.stop());

/** A click that came soon after another on the same spot would be dropped as a double tap. */
const enter = (page: Page, name: string) => page.getByRole("button", { name }).press("Enter");

async function enrol(page: Page, charity: number) {
  await page.goto(`${net.url}#/staff`);
  await net.sql((await makeKey(page, charity)).grant, charity);
  await expect(page.getByText(`This phone writes for charity ${charity}`)).toBeVisible();
}

test("staff reverse their own charity's entry of a closed month, also offline, and only once", async ({
  page,
  context,
}) => {
  const reverse = page.getByRole("button", { name: "Reverse this donation" });
  await enrol(page, 7);
  await page.goto(`${net.url}#/entry/108`);
  await expect(page.locator(".figure")).toHaveText("+1,250.00");
  await expect(reverse).toHaveCount(0);

  await page.goto(`${net.url}#/entry/107`);
  await reverse.click();
  await expect(page.getByRole("dialog")).toContainText("1,250.00");
  await look(page, "reverse");
  await installed(page);
  await context.setOffline(true);
  await enter(page, "Record the reversal");
  await expect(slip(page, "Reversal of entry 107").locator(".tag")).toHaveText("Pending");
  await context.setOffline(false);
  await expect(slip(page, "Reversal of entry 107").locator(".tag")).toHaveText("Saved");
  const columns = "kind, amount, reversed_amount, fund, party, category, country";
  expect(await net.sql(`SELECT ${columns} FROM entries WHERE reverses = 107`, 7)).toEqual([
    "donation,-125000,125000,7,31,4,9",
  ]);

  await page.getByRole("link", { name: "See it" }).press("Enter");
  await page.getByRole("link", { name: "This reverses entry 107" }).press("Enter");
  await expect(page.getByRole("link", { name: "Reversed by an entry" })).toBeVisible();
  await expectChecked(page);
  await expect(reverse).toHaveCount(0);
  await look(page, "reversed");
});

test("a payment that the fund could not afford is sent again once it can", async ({ page }) => {
  await enrol(page, 8);
  await record(page, "payment", "2,000", "Tents");
  await expect(slip(page, "Tents")).toContainText("The fund cannot pay out more than it has received.");
  await net.sql(
    "INSERT INTO entries (id, charity, fund, kind, amount, at) VALUES (208, 8, 8, 'donation', 75000, now())",
    8,
  );
  await enter(page, "Send again");
  await expect(slip(page, "Tents").locator(".tag")).toHaveText("Saved");
  expect(await net.sql("SELECT amount FROM entries WHERE fund = 8 AND kind = 'payment'", 8)).toEqual(["200000"]);
});

test("a refused date is explained, and the entry is sent again with today's", async ({ page }) => {
  await enrol(page, 9);
  const refusals = {
    "2019": "The books for that month are closed.",
    "2099": "An entry cannot be dated in the future.",
  };
  for (const [year, words] of Object.entries(refusals)) {
    const memo = `Gift of ${year}`;
    await press(page, "Record a donation");
    await page.getByLabel("Amount").fill("5");
    await page.getByLabel("Date").fill(`${year}-01-01`);
    await page.getByLabel("Memo").fill(memo);
    await press(page, "Review");
    await press(page, "Record it anyway");
    await expect(slip(page, memo)).toContainText(words);
    await look(page, "refused-date");
    await enter(page, "Send again, dated today");
    await expect(slip(page, memo).locator(".tag")).toHaveText("Saved");
  }
  expect(await net.sql("SELECT amount FROM entries WHERE fund = 9", 9)).toEqual(["500", "500"]);
});
