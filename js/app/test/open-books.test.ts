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
    funds: [9, 7, 107, 207, 307, 407, 8, 10, 11, 12, 13, 14, 15, 507, 607, 707].map((id) => ({
      id,
      charity: id % 100,
    })),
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
  await expect(page.locator(".entries .amount")).toHaveText([/50.00/, /50.00/]);
  const [csv, proof] = await bothFiles(page);
  for (const rows of [csv, proof])
    expect(rows.map(({ id, reversed_by }) => `${id} ${reversed_by}`).sort()).toEqual(["4 5", "5 "]);
});

/** Saves the statement both ways. Returns the rows of the CSV file, and those of each query in the proof. */
async function bothFiles(page: Page) {
  function rowsOf(text: string) {
    const [header = [], ...lines] = text
      .trim()
      .split(/\r?\n/)
      .map((line) => line.split(","));
    return lines.map((cells) => Object.fromEntries(header.map((name, n) => [name, cells[n]])));
  }
  await enter(page, "Save");
  const csv = rowsOf(readFileSync(await saved(page, "As CSV"), "utf8"));
  const verified = await troth("verify", await saved(page, "With its proof"), "--network", net.file, "--format", "csv");
  const [present = [], past = []] = verified.split(/^(?=id,)/m).map(rowsOf);
  return [csv, present, past] as const;
}

test("an entry that was reversed twice has one account on its page and in both files", async ({ page }) => {
  await give(20, 507, 9000);
  await give(21, 507, 1000, 45);
  await give(22, 507, -1000, 45, "Reversal of entry 21");
  await give(23, 507, -1000, 0, "Reversal of entry 21");
  await page.goto(`${net.url}#/entry/21`);
  await expect(page.getByRole("link", { name: "Reversed by an entry" })).toHaveCount(2);
  await expect(page.getByText("It was reversed 2 times")).toBeVisible();
  await page.goto(`${net.url}#/gifts?donor=45`);
  await expect(page.locator(".totals")).toHaveText(/^1 gift 2 reversals .10.00 given$/);
  const [csv, proof] = await bothFiles(page);
  for (const rows of [csv, proof]) {
    expect(rows.map(({ id, reversed_by }) => `${id} ${reversed_by}`).sort()).toEqual(["21 23", "22 ", "23 "]);
  }
});

test("both files of a fund show its changed, deleted and moved entries", async ({ page }) => {
  for (const id of [30, 31, 32]) await give(id, 607, id * 100);
  await give(33, 707, 3300);
  await net.sql("UPDATE entries SET amount = 9900 WHERE id = 31", 7);
  await net.sql("DELETE FROM entries WHERE id = 32", 7);
  await net.sql("UPDATE entries SET fund = 607 WHERE id = 33", 7);
  await page.goto(`${net.url}#/fund/607?order=largest&kind=donation`);
  await expect(page.locator(".entries li")).toHaveCount(3);
  const [csv, present, past] = await bothFiles(page);
  expect(
    csv.map((row) => [row.id, row.fund, row.amount, row.revision?.replace(/\d+$/, "N"), row.former_amount]),
  ).toEqual([
    ["31", "607", "99.00", "changed", ""],
    ["33", "607", "33.00", "changed", ""],
    ["30", "607", "30.00", "", ""],
    ["33", "707", "", "replaced in block N", "33.00"],
    ["32", "607", "", "deleted in block N", "32.00"],
    ["31", "607", "", "replaced in block N", "31.00"],
  ]);
  expect(present.map(({ id }) => id)).toEqual(["31", "33", "30"]);
  expect(past.map(({ id, amount }) => `${id} ${amount}`)).toEqual(["33 3300", "32 3200", "31 3100"]);
  await expect(page.getByRole("dialog")).toContainText("Entries were changed or deleted");
});

test("looking at another donor's gifts leaves this phone's number alone", async ({ page }) => {
  const own = async () => {
    await page.goto("about:blank");
    await page.goto(`${net.url}#/gifts`);
    return page.getByLabel("Donor number").inputValue();
  };
  await page.goto(`${net.url}#/gifts`);
  await page.getByLabel("Donor number").fill("44");
  await enter(page, "Find");
  await page.goto(`${net.url}#/gifts?donor=45`);
  await expect(page.getByLabel("Donor number")).toHaveValue("45");
  await enter(page, "Find");
  expect(await own()).toBe("44");
  await page.getByLabel("Donor number").fill("46");
  await enter(page, "Find");
  await expect(page.getByRole("heading", { name: "Gifts of donor 46" })).toBeVisible();
  expect(await own()).toBe("44");
  await page.goto(`${net.url}#/gifts?donor=45`);
  await enter(page, "Make this my number, in place of 44");
  await expect(page.getByRole("heading", { name: "My gifts" })).toBeVisible();
  expect(await own()).toBe("45");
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

/** Two phones of one charity each open `view`, and record something offline. Then they come back in turn, or `atOnce`. */
async function onTwoPhones(
  browser: Browser,
  charity: number,
  view: string,
  act: (page: Page, n: number) => Promise<void>,
  atOnce = false,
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
  if (atOnce) {
    // Neither write is sent until both are signed.
    let release = () => {};
    const released = new Promise<void>((resolve) => (release = resolve));
    for (const page of pages) {
      await page.context().route(/\/v1\/submit/, (route) => released.then(() => route.continue()));
      await page.context().setOffline(false);
    }
    for (const page of pages) await expect(page.locator(".slips .status")).toContainText("Signed, and waiting");
    release();
  }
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

async function pay(page: Page, payee: string) {
  await enter(page, "Record a payment");
  await page.getByLabel("Amount").fill("5");
  await page.getByLabel("Payee's name").fill(payee);
  await enter(page, "Review");
  await enter(page, "Record it");
}

for (const [charity, atOnce] of [
  [10, false],
  [12, true],
] as const) {
  test(`two phones that each name a new payee make one payee${atOnce ? ", also at the same moment" : ""}`, async ({
    browser,
  }) => {
    await give(100 + charity, charity, 90_000);
    const typed = ["Market Stall", "market  stall"];
    await onTwoPhones(browser, charity, "staff", (page, n) => pay(page, typed[n] ?? ""), atOnce);
    const paid = `SELECT count(*), count(DISTINCT party) FROM entries WHERE fund = ${charity} AND kind = 'payment'`;
    expect(await net.sql(paid, charity)).toEqual(["2,1"]);
    const names = await net.sql(`SELECT name FROM payees WHERE charity = ${charity}`, charity);
    expect(names).toEqual([atOnce ? expect.stringMatching(/^market +stall$/i) : "Market Stall"]);
  });
}

test("a payment goes to the payee that was named while the phone was offline", async ({ page, context }) => {
  await give(113, 13, 90_000);
  await enrolIn(net, page, 13);
  await installed(page);
  await context.setOffline(true);
  await net.sql("INSERT INTO payees VALUES (13, 77, 'Kivu Grain')", 13);
  await pay(page, "kivu grain");
  await expect(page.getByRole("dialog")).toHaveCount(0);
  await pay(page, "Market Stall");
  await context.setOffline(false);
  await expect(page.locator(".slips .status .tag")).toHaveText(["Saved", "Saved"]);
  expect(await net.sql("SELECT count(*) FROM entries WHERE fund = 13 AND party = 77", 13)).toEqual(["1"]);
  expect(await net.sql("SELECT name FROM payees WHERE charity = 13 ORDER BY id", 13)).toEqual([
    "Kivu Grain",
    "Market Stall",
  ]);
});

test("a payee's number does not follow from its name", async ({ browser }) => {
  for (const charity of [14, 15]) {
    await give(100 + charity, charity, 90_000);
    const page = await browser.newPage();
    await enrolIn(net, page, charity);
    await pay(page, "Ana Ruiz");
    await expect(page.locator(".slips .status .tag")).toHaveText("Saved");
    await page.close();
  }
  expect(await net.sql("SELECT count(DISTINCT id / 100) FROM payees WHERE name = 'Ana Ruiz'", 14)).toEqual(["2"]);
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
