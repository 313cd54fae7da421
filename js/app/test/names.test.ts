// With names.sql, donors read names in place of numbers, and staff record by them.

import { readFileSync } from "node:fs";
import { join } from "node:path";
import { expect, type Page } from "@playwright/test";
import { ROOT } from "../../testing/troth";
import { allCountries, countryName } from "../src/countries";
import { type OwnNetwork, startNetwork } from "./cluster";
import { enrolIn, slip } from "./desk";
import { enter, installed, look, test } from "./phone";

const row = (id: number, kind: string, amount: number, party: number, memo: string) => {
  const charity = id % 100;
  return {
    id,
    charity,
    fund: charity,
    kind,
    amount,
    at: "2025-03-14T10:00:00Z",
    party,
    category: 4,
    country: 404,
    memo,
  };
};
const TABLES = {
  funds: [7, 8].map((id) => ({ id, charity: id, name: `Appeal ${id}` })),
  entries: [
    row(107, "donation", 900_000, 31, "Gift"),
    row(207, "payment", 125_000, 900, "Lorries"),
    row(307, "payment", 50_000, 901, "Sundries"),
    row(108, "donation", 900_000, 900, "Legacy"),
    row(208, "payment", 1_000, 900, "Diesel"),
  ],
  charities: [
    { id: 7, name: "Riverbank Aid" },
    { id: 8, name: "Cradle Care" },
  ],
  payees: [
    { charity: 7, id: 900, name: "Acacia Freight" },
    { charity: 8, id: 900, name: "Eastgate Fuel" },
  ],
  categories: [7, 8].map((charity) => ({ charity, id: 4, name: "Transport" })),
};
const line = (page: Page, memo: string) => page.locator(".entries li", { hasText: memo });
let net: OwnNetwork;

test.describe.configure({ mode: "default" });
// The schema refuses to rename a payee. Here it does not, as if the members had dropped that rule.
test.beforeAll(async () => {
  const names = readFileSync(join(ROOT, "examples/openhand/names.sql"), "utf8").replace(/^REVOKE.*/gm, "");
  net = await startNetwork(["schema", "solvency", "safeguards", "closed-books", { text: names }], TABLES);
});
test.afterAll(() => net.stop());

test.describe("with the first download alone", () => {
  test.use({ serviceWorkers: "block" });
  test.beforeEach(({ context }) => context.route(/\/rest[\w-]*\.wasm$/, (route) => route.abort()));

  test("a donor finds a fund by its charity's name, and reads who was paid, for what and where", async ({ page }) => {
    await page.goto(`${net.url}#/?name=riverbank`);
    await expect(page.locator(".rows .fund")).toHaveText(["Appeal 7 Fund 7 · Charity 7: Riverbank Aid"]);
    await page.locator(".rows a").press("Enter");
    await expect(page.locator(".about")).toHaveText("Fund 7 · Charity 7: Riverbank Aid");
    await expect(line(page, "Lorries")).toContainText("Payment to Acacia Freight · Transport");
    await line(page, "Lorries").getByRole("link").press("Enter");
    const facts = ["Payee 900: Acacia Freight", "7: Appeal 7", "7: Riverbank Aid", "4: Transport", "404: Kenya"];
    await expect(page.locator(".card > .facts dd")).toContainText(facts);
    await look(page, "named-entry");

    await page.goto(`${net.url}#/fund/8`);
    await expect(line(page, "Diesel")).toContainText("Payment to Eastgate Fuel");
    await expect(line(page, "Legacy")).toContainText("Donation from donor 900");
    await page.goto(`${net.url}#/gifts?donor=31`);
    await expect(line(page, "Gift")).toContainText("Charity 7: Riverbank Aid");
    await page.goto(`${net.url}#/charities`);
    await expect(page.locator(".rows .what")).toHaveText(["Charity 7: Riverbank Aid", "Charity 8: Cradle Care"]);
  });

  test("a name that is changed or given afterwards does not quietly rewrite who was paid", async ({ page }) => {
    await net.sql("UPDATE payees SET name = 'Village Clinic' WHERE charity = 7", 7);
    await net.sql("INSERT INTO payees VALUES (7, 901, 'Orphanage')", 7);
    await net.sql("UPDATE charities SET name = 'Fresh Start' WHERE id = 7", 7);
    await page.goto(`${net.url}#/charity/7`);
    await expect(page.getByRole("heading", { name: "Charity 7: Fresh Start" })).toBeVisible();
    await expect(page.locator(".about")).toHaveText("Formerly called “Riverbank Aid”");

    await page.goto(`${net.url}#/fund/7`);
    await expect(line(page, "Lorries")).toContainText("Payment to Acacia Freight (since renamed)");
    await expect(line(page, "Sundries")).toContainText("Payment to Orphanage (named later)");
    await page.goto(`${net.url}#/entry/207`);
    await expect(page.getByText("Payee 900: Acacia Freight. Since renamed Village Clinic")).toBeVisible();
    await page.goto(`${net.url}#/entry/307`);
    await expect(page.getByText("Payee 901, named only after this was recorded: Orphanage")).toBeVisible();
  });
});

test("offline, staff pay a known payee and a new one by name, and the new one is named once", async ({
  page,
  context,
}) => {
  await enrolIn(net, page, 8);
  await installed(page);
  await context.setOffline(true);
  const payments = [
    ["Petrol", "eastgate fuel", "900: Eastgate Fuel"],
    ["Canvas", "Fairweather Tents", "New payee"],
    ["Poles", "Fairweather Tents", "New payee"],
  ] as const;
  for (const [memo, payee, reviewed] of payments) {
    await enter(page, "Record a payment");
    await page.getByLabel("Amount").fill("5");
    await page.getByLabel("Payee's name").fill(payee);
    await page.getByLabel("Category").selectOption("Transport");
    await page.getByLabel("Country").selectOption("Germany");
    await page.getByLabel("Memo").fill(memo);
    if (memo === "Canvas") await look(page, "named-form");
    await enter(page, "Review");
    await expect(page.getByRole("dialog").locator(".facts")).toContainText(reviewed);
    if (memo === "Canvas") await look(page, "named-review");
    await enter(page, "Record it");
    await expect(slip(page, memo)).toContainText(payee, { ignoreCase: true });
    await expect(page.getByRole("dialog")).toHaveCount(0);
  }
  await context.setOffline(false);
  for (const [memo] of payments) await expect(slip(page, memo).locator(".tag")).toHaveText("Saved");
  const paid = `SELECT e.memo, p.name, e.category FROM entries e JOIN payees p ON p.charity = e.charity AND p.id = e.party
    WHERE e.country = 276 ORDER BY e.memo`;
  expect(await net.sql(paid, 8)).toEqual([
    "Canvas,Fairweather Tents,4",
    "Petrol,Eastgate Fuel,4",
    "Poles,Fairweather Tents,4",
  ]);
  expect(await net.sql("SELECT count(*) FROM payees WHERE charity = 8", 8)).toEqual(["2"]);
  await page.goto(`${net.url}#/fund/8`);
  await expect(line(page, "Canvas")).toContainText("Payment to Fairweather Tents · Transport");
});

test("each country has one code, and a withdrawn code or a continent's names none", () => {
  const names = allCountries().map(({ name }) => name);
  expect(names.length).toBeGreaterThan(240);
  expect(new Set(names).size).toBe(names.length);
  expect([4n, 404n].map(countryName)).toEqual(["Afghanistan", "Kenya"]);
  for (const code of [-4n, 0n, 2n, 810n, 2n ** 62n]) expect(countryName(code)).toBeUndefined();
});
