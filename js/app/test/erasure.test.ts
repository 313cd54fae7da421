// An erased value is marked on every screen and in every file, means nobody, and leaves the phone.

import { readFileSync } from "node:fs";
import { expect, type Page } from "@playwright/test";
import { type OwnNetwork, startNetwork } from "./cluster";
import { enrolIn, slip } from "./desk";
import { enter, expectChecked, installed, look, saved, test } from "./phone";
import { membersOf } from "./proposals";

const CHARITIES = [1, 2, 3, 4, 5, 6, 7];
const ON_A_DATE = /erased on \d+ \w+ \d{4}/;
const row = (id: number, kind: string, amount: number, party: number, memo: string) => {
  const charity = id % 100;
  return { id, charity, fund: charity, kind, amount, at: "2025-03-14T10:00:00Z", party, category: 4, memo };
};
const TABLES = {
  funds: CHARITIES.map((id) => ({ id, charity: id, name: `Appeal of Wanjiru ${id}` })),
  entries: CHARITIES.flatMap((n) => [
    row(100 + n, "donation", 900_000, 30 + n, "Gift"),
    row(200 + n, "payment", 1000, 900, "Rent"),
  ]),
  charities: CHARITIES.map((id) => ({ id, name: `Friends of Otieno ${id}` })),
  payees: CHARITIES.map((charity) => ({ charity, id: 900, name: "Amina Yusuf" })),
  categories: CHARITIES.map((charity) => ({ charity, id: 4, name: "Care of Baraka" })),
};
let net: OwnNetwork;
let enact: (changes: string) => Promise<void>;

// Each test has a network of its own, so that the first marks arrive while its page is open.
test.beforeEach(async () => {
  net = await startNetwork(["schema", "safeguards", "closed-books", "names"], TABLES);
  ({ enact } = await membersOf(net.file));
});
test.afterEach(() => net.stop());

async function pay(page: Page, payee: string, memo: string) {
  await enter(page, "Record a payment");
  await page.getByLabel("Amount").fill("5");
  await page.getByLabel("Payee's name").fill(payee);
  await page.getByLabel("Memo").fill(memo);
  await enter(page, "Review");
  await enter(page, "Record it");
}

/** All text in the origin's IndexedDB, localStorage and sessionStorage, with bytes read as text too. */
const storedText = (page: Page) =>
  page.evaluate(async () => {
    const result = <T>(request: IDBRequest<T>) =>
      new Promise<T>((resolve) => (request.onsuccess = () => resolve(request.result)));
    const all: unknown[] = [localStorage, sessionStorage];
    for (const { name = "" } of await indexedDB.databases()) {
      const database = await result(indexedDB.open(name));
      for (const store of database.objectStoreNames)
        all.push(await result(database.transaction(store).objectStore(store).getAll()));
      database.close();
    }
    return JSON.stringify(all, (_, value) =>
      value instanceof Uint8Array ? new TextDecoder().decode(value) : typeof value === "bigint" ? `${value}` : value,
    );
  });

test("a payment with no payee goes to nobody, however many names were erased", async ({ page }) => {
  await enact("ERASE name FROM payees WHERE charity = 1 AND id = 900");
  await enrolIn(net, page, 1);
  await pay(page, "", "First");
  await expect(slip(page, "First")).toContainText("Saved");

  await net.sql("INSERT INTO payees VALUES (1, 901, 'Juma')", 1);
  await enact("ERASE name FROM payees WHERE charity = 1 AND id = 901");
  await page.reload();
  await expectChecked(page);
  await pay(page, "", "Second");
  await expect(slip(page, "Second")).toContainText("Saved");
  await pay(page, "901", "Third");
  await expect(slip(page, "Third")).toContainText(/to payee 901 \(name erased on.*Saved/);
  const paid = await net.sql("SELECT memo, party FROM entries WHERE charity = 1 AND id > 1000 ORDER BY memo", 1);
  expect(paid).toEqual(["First,0", "Second,0", "Third,901"]);
});

test("a phone drops every copy of an erased text, on whichever page it is opened", async ({ page }) => {
  const key = await enrolIn(net, page, 2);
  await net.sql(`ALTER KEY '${key}' FOR INSERT ON entries`, 2);
  await pay(page, "Halima Canary", "Not allowed");
  await expect(slip(page, "Not allowed")).toContainText("Refused");
  await net.sql(`ALTER KEY '${key}' FOR INSERT`, 2);
  await pay(page, "Halima Canary", "Canary's operation");
  await expect(slip(page, "operation")).toContainText("Saved");
  await pay(page, "", "Kept memo");
  await expect(slip(page, "Kept memo")).toContainText("Saved");
  await enter(page, "Record a payment");
  await expect(page.locator("datalist option")).toHaveCount(2);
  await expectChecked(page);
  await page.getByLabel("Payee's name").fill("amina yusuf");
  await page.goto(`${net.url}#/`);
  const erased = /Canary|Amina|Wanjiru|Baraka/i;
  for (const text of ["Halima Canary", "operation", "Amina", "amina", "Wanjiru", "Baraka"])
    expect(await storedText(page)).toContain(text);

  await enact(`ERASE name FROM payees WHERE charity = 2; ERASE name FROM categories WHERE charity = 2;
    ERASE name FROM funds WHERE id = 2; ERASE memo FROM entries WHERE charity = 2 AND party > 1000`);
  await page.reload();
  await expect.poll(() => storedText(page)).not.toMatch(erased);
  expect(await storedText(page)).toContain("Kept memo");

  await installed(page);
  await page.context().setOffline(true);
  await page.goto(`${net.url}#/staff`);
  await expect(slip(page, "Memo erased on")).toContainText(/to payee \d+ \(name erased on.*Saved/);
  await expect(page.locator(".unfinished")).toContainText("Payee 900");
  await look(page, "erased-slips");
  await page.context().setOffline(false);
  await expectChecked(page);
  await expect(slip(page, "Memo erased on")).not.toContainText("Changed");
  await enter(page, "Continue");
  await expect(page.locator("datalist option")).toHaveCount(0);
  await expect(page.locator("body")).not.toContainText(erased);
});

test("an erased memo is marked on its fund's page, among its donor's gifts, in its history and in their files", async ({
  page,
}) => {
  await net.sql(
    "INSERT INTO entries (id, charity, fund, kind, amount, at) VALUES (123456789012303, 3, 3, 'donation', 5, now())",
    3,
  );
  await net.sql(
    "INSERT INTO entries (id, charity, fund, kind, amount, at, memo) VALUES (987654321012303, 3, 3, 'donation', 7, now(), 'x')",
    3,
  );
  await page.goto(`${net.url}#/fund/3`);
  await expect(page.getByText("No entry was changed")).toBeVisible();
  await enact("ERASE memo FROM entries WHERE id IN (103, 987654321012303)");

  await expect(page.locator(".revisions li")).toHaveText([
    /^Erased Donation.*Its memo was erased on/,
    /^Erased Donation/,
  ]);
  await expect(page.getByText("No entry was changed")).toHaveCount(0);
  await expect(page.locator(".entries li", { hasText: ON_A_DATE })).toHaveCount(2);
  await expectChecked(page);
  await look(page, "erased-memo");
  await enter(page, "Save");
  const [header = "", ...lines] = readFileSync(await saved(page, "As CSV"), "utf8")
    .trim()
    .split("\r\n");
  const marks = lines
    .map((line) => line.split(","))
    .map((cells) => [cells[0], cells[header.split(",").indexOf("memo_erased_at")]]);
  expect(marks.filter(([, at]) => /^\d{4}-/.test(at ?? "")).map(([id]) => id)).toEqual(["987654321012303", "103"]);
  await saved(page, "With its proof");

  await page.goto(`${net.url}#/gifts?donor=33`);
  await expect(page.locator(".revisions li")).toHaveText([/^Erased Donation of 9,000.00/]);
  await page.goto(`${net.url}#/entry/103`);
  await expect(page.locator(".card > .facts")).toContainText(ON_A_DATE);
  await expect(page.locator(".timeline")).toContainText(/Its memo was erased on .* UTC/);
  await look(page, "erased-entry");
  await enter(page, "Save");
  expect(readFileSync(await saved(page, "As CSV"), "utf8")).toContain("memo_erased_at");

  await page.goto(`${net.url}#/fund/4`);
  await expect(page.getByText("No entry was changed")).toBeVisible();
});

test("a file is saved beside a column whose name leaves no room for its mark's", async ({ page }) => {
  await enact(`ALTER TABLE entries ADD COLUMN ${"n".repeat(54)} TEXT`);
  await enact("ERASE memo FROM entries WHERE id = 103");
  await page.goto(`${net.url}#/entry/103`);
  await enter(page, "Save");
  expect(readFileSync(await saved(page, "As CSV"), "utf8")).toMatch(/,memo_erased_at,erased_at_\d+\b/);
});

test("among many erasures, a fund's own are still found", async ({ page }) => {
  const values = Array.from({ length: 600 }, (_, n) => `(${1000 + n}07, 7, 7, 'donation', 5, now(), 'x')`);
  await net.sql(`INSERT INTO entries (id, charity, fund, kind, amount, at, memo) VALUES ${values}`, 7);
  await enact("ERASE memo FROM entries WHERE id = 106");
  // One transaction cannot pay for all of them.
  for (let n = 1000; n < 1600; n += 100) await enact(`ERASE memo FROM entries WHERE id BETWEEN ${n}07 AND ${n + 99}07`);
  await page.goto(`${net.url}#/fund/6`);
  await expect(page.locator(".revisions li")).toHaveText([/^Erased Donation/]);
  await page.goto(`${net.url}#/fund/7`);
  await expect(page.getByText(/any memo was erased is not checked/)).toBeVisible();
  await enter(page, "Check that too");
  await expect(page.locator(".revisions li")).toHaveText([/^Erased/, /^Erased/, /^Erased/]);
});

test("an erased name gives way to its number and a mark, also in a notice that was not dismissed", async ({ page }) => {
  await page.goto(`${net.url}#/fund/4`);
  await enter(page, "Follow this fund");
  await net.sql(
    "INSERT INTO entries (id, charity, fund, kind, amount, at) VALUES (304, 4, 4, 'donation', 5, now())",
    4,
  );
  await expect(page.locator(".news")).toContainText("Wanjiru");
  await enact(`ERASE name FROM payees WHERE charity = 4; ERASE name FROM categories WHERE charity = 4;
    ERASE name FROM funds WHERE id = 4; ERASE name FROM charities WHERE id = 4`);

  await expect(page.locator(".news")).toContainText(ON_A_DATE);
  await expect(page.getByRole("heading", { level: 1 })).toContainText("Fund 4 (name erased on");
  await expect(page.locator(".about")).toContainText("Charity 4 (name erased on");
  await expect(page.locator(".entries li", { hasText: "Rent" })).toContainText(
    /Payment to payee 900 \(name erased on [^)]*\) · category 4 \(name erased on/,
  );
  await expect(page.locator("body")).not.toContainText(/Amina|Wanjiru|Baraka|Otieno|since renamed/);
  await look(page, "erased-names");
  await page.goto(`${net.url}#/fund-summary/4`);
  await expect(page.locator(".payees .memo")).toContainText("Payee 900 (name erased on");
  await page.goto(`${net.url}#/entry/204`);
  await expect(page.locator(".card > .facts")).toContainText("Payee 900 (name erased on");
  await page.goto(`${net.url}#/fund-history/4`);
  await expect(page.locator(".timeline")).toContainText("Its name was erased on");
  await page.goto(`${net.url}#/?name=erased`);
  await expect(page.getByText("No fund's name or number matches")).toBeVisible();
});

test("without closed books, staff are warned of a reversal whose memo no longer names its entry", async ({ page }) => {
  const entries = [row(101, "donation", 500, 31, "Gift"), row(201, "donation", -500, 31, "Reversal of entry 101")];
  const open = await startNetwork(["schema"], { funds: TABLES.funds, entries });
  try {
    await (await membersOf(open.file)).enact("ERASE memo FROM entries WHERE party = 31");
    await enrolIn(open, page, 1);
    await page.goto(`${open.url}#/entry/101`);
    await enter(page, "Reverse this donation");
    await expect(page.getByText("It may have been reversed already")).toBeVisible();
  } finally {
    await open.stop();
  }
});
