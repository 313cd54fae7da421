// Without closed books a charity can delete, renumber and reverse freely, and the app still hides none of it.

import { readFileSync } from "node:fs";
import { type Browser, expect, type Page } from "@playwright/test";
import { troth } from "../../testing/troth";
import { type OwnNetwork, startNetwork } from "./cluster";
import { enrolIn, review, slip } from "./desk";
import { enter, installed, look, saved, test } from "./phone";

const LARGE = 50_000;
let net: OwnNetwork;

test.describe.configure({ mode: "default" });
test.beforeAll(async () => {
  const gift = { charity: 9, fund: 9, kind: "donation", amount: 100, at: "2025-03-14T10:00:00Z" };
  net = await startNetwork(["schema", "solvency", "names"], {
    funds: [9, 7, 107, 207, 307, 407, 8, 10, 11].map((id) => ({ id, charity: id % 100 })),
    entries: Array.from({ length: LARGE }, (_, n) => ({ id: 1000 + n, ...gift })),
  });
});
test.afterAll(() => net.stop());

const give = (id: number, fund: number, amount: number, party = 0, memo = "", at = "now()") =>
  net.sql(
    `INSERT INTO entries (id, charity, fund, kind, amount, party, memo, at)
      VALUES (${id}, ${fund % 100}, ${fund}, 'donation', ${amount}, ${party}, '${memo}', ${at})`,
    fund % 100,
  );

test("a deleted fund lists its deleted entries, and can be unfollowed", async ({ page }) => {
  await give(1, 7, 5000);
  await page.goto(`${net.url}#/fund/7`);
  await enter(page, "Follow this fund");
  await net.sql("BEGIN; DELETE FROM entries WHERE id = 1; DELETE FROM funds WHERE id = 7; COMMIT", 7);
  await expect(page.getByRole("link", { name: "the latest entry" })).toHaveAttribute("href", "#/entry/1");
  await page.reload();
  await expect(page.getByText("There is no fund with this number.")).toBeVisible();
  await expect(page.locator(".revisions li")).toHaveText([/^Deleted Donation of 50.00/]);
  await look(page, "deleted-fund");
  await enter(page, "Stop following this fund");
  await expect(page.locator(".news")).toHaveCount(0);
});

test("an entry that came here under a new id gets no all-clear", async ({ page }) => {
  await give(2, 107, 5000, 42);
  await net.sql(
    `BEGIN; UPDATE entries SET id = 3, fund = 207, party = 43, amount = 9000 WHERE id = 2;
      INSERT INTO entries (id, charity, fund, kind, amount, at) VALUES (14, 7, 207, 'donation', 1, '2099-01-01'); COMMIT`,
    7,
  );
  for (const view of ["fund/207", "gifts?donor=43"]) {
    await page.goto("about:blank");
    await page.goto(`${net.url}#/${view}`);
    await expect(page.locator(".revisions li")).toHaveText([/of 50.00.*recorded entry 3 here, of 90.00/]);
  }
  await page.goto(`${net.url}#/entry/3`);
  await expect(page.getByRole("link", { name: "deleted entry 2" })).toBeVisible();
});

test("a reversal that lacks its donor's number still counts for that donor", async ({ page }) => {
  await give(4, 307, 5000, 44);
  await give(5, 307, -5000, 0, "Reversal of entry 4");
  await page.goto(`${net.url}#/gifts?donor=44`);
  await expect(page.locator(".totals")).toHaveText("1 gift 1 reversal 0.00 given");
  await enter(page, "Save");
  expect(readFileSync(await saved(page, "As CSV"), "utf8")).toMatch(/,reversed_by\r\n4,.*,5\r\n$/);
  const proof = await saved(page, "With its proof");
  expect(await troth("verify", proof, "--network", net.file, "--format", "csv")).toMatch(/,reversed_by\s+4,.*,5\s*$/);
});

test("a large fund with a reversal can be saved, and the files show the reversal", async ({ page }) => {
  test.slow();
  page.setDefaultTimeout(240_000);
  await give(6, 9, -100, 0, "Reversal of entry 1007");
  await page.goto(`${net.url}#/fund/9?until=2025-03-31`);
  await expect(page.locator(".parted")).toBeVisible();
  await enter(page, "Save");
  const lines = readFileSync(await saved(page, "As CSV"), "utf8").split("\r\n");
  expect(lines).toHaveLength(LARGE + 2);
  expect(lines.filter((line) => line.endsWith(",6"))).toEqual([expect.stringMatching(/^1007,/)]);
  const proof = await saved(page, "With its proof");
  await expect(page.getByRole("dialog")).toContainText("Saved 50,001 rows");
  expect(readFileSync(proof).length).toBeGreaterThan(LARGE);
});

test("a back-dated entry is marked on its own page", async ({ page }) => {
  await give(7, 407, 100, 0, "", "'2025-01-31'");
  await give(8, 407, 200);
  for (const [id, figure, tags] of [
    [7, "+1.00", ["Back-dated"]],
    [8, "+2.00", []],
  ] as const) {
    await page.goto(`${net.url}#/entry/${id}`);
    await expect(page.locator(".figure")).toHaveText(figure);
    await expect(page.locator(".tag")).toHaveText([...tags]);
  }
});

/** Two phones of one charity each open `view`, and record something offline. Then they come back one after the other. */
async function onTwoPhones(
  browser: Browser,
  charity: number,
  view: string,
  act: (page: Page, n: number) => Promise<void>,
) {
  const pages = [await browser.newPage(), await browser.newPage()];
  for (const [n, page] of pages.entries()) {
    await enrolIn(net, page, charity);
    await installed(page);
    await page.goto(`${net.url}#/${view}`);
    await page.getByRole("button", { name: /Reverse this|Record a payment/ }).waitFor();
    await page.context().setOffline(true);
    await act(page, n);
    await expect(page.locator(".slips .status .tag")).toHaveText("Pending");
  }
  const endings = [];
  for (const page of pages) {
    await page.context().setOffline(false);
    await expect(page.locator(".slips .status .tag")).toHaveText(/Saved|Refused/);
    endings.push(await page.locator(".slips .status").textContent());
    await page.close();
  }
  return endings;
}

test("two phones cannot both reverse one entry", async ({ browser }) => {
  await give(9, 8, 100);
  await give(10, 8, 900);
  const [first, second] = await onTwoPhones(browser, 8, "entry/9", async (page) => {
    await enter(page, "Reverse this donation");
    await enter(page, "Record the reversal");
  });
  expect(first).toMatch(/^Saved/);
  expect(second).toContain("That entry has already been reversed.");
  expect(await net.sql("SELECT sum(amount) FROM entries WHERE fund = 8", 8)).toEqual(["900"]);
});

test("two phones that each name a new payee make one payee", async ({ browser }) => {
  await give(11, 10, 90_000);
  await onTwoPhones(browser, 10, "staff", async (page, n) => {
    await enter(page, "Record a payment");
    await page.getByLabel("Amount").fill("5");
    await page.getByLabel("Payee's name").fill(n ? "market  stall" : "Market Stall");
    await enter(page, "Review");
    await enter(page, "Record it");
  });
  const paid = "SELECT count(*), count(DISTINCT party) FROM entries WHERE fund = 10 AND kind = 'payment'";
  expect(await net.sql(paid, 10)).toEqual(["2,1"]);
  expect(await net.sql("SELECT name FROM payees WHERE charity = 10", 10)).toEqual(["Market Stall"]);
});

test("staff are told how to reverse a spent donation, and today is no odd date after days offline", async ({
  page,
  context,
}) => {
  await give(12, 11, 5000);
  await net.sql(
    "INSERT INTO entries (id, charity, fund, kind, amount, at) VALUES (13, 11, 11, 'payment', 1, now())",
    11,
  );
  await enrolIn(net, page, 11);
  await page.goto(`${net.url}#/entry/12`);
  await enter(page, "Reverse this donation");
  await enter(page, "Record the reversal");
  await expect(slip(page, "Reversal of entry 12")).toContainText("Record the right one first.");

  await installed(page);
  await context.setOffline(true);
  await page.reload();
  await page.clock.setSystemTime(Date.now() + 3 * 86_400_000);
  await review(page, "donation", "5", "Tin");
  await expect(page.getByRole("button", { name: "Record it", exact: true })).toBeVisible();
});

test("a new phone that declines a damaged link takes the app's own network", async ({ page }) => {
  await page.goto(`${net.url}#/fund/9?network=abc`);
  await enter(page, "Not now");
  await expect(page.getByRole("link", { name: "Fund 407" })).toBeVisible();
});
