// Proposals can give Openhand's tables further columns and kinds of entry.

import { readFileSync } from "node:fs";
import { join } from "node:path";
import { expect } from "@playwright/test";
import { ROOT } from "../../testing/troth";
import { type OwnNetwork, startNetwork } from "./cluster";
import { enter, saved, test } from "./phone";

let net: OwnNetwork;

test.describe.configure({ mode: "default" });
test.beforeAll(async () => {
  const columns = ["version", "since", "reversed_by"].map((name) => `ALTER TABLE entries ADD COLUMN ${name} BIGINT;`);
  const schema = readFileSync(join(ROOT, "examples/openhand/schema.sql"), "utf8");
  const withFees = { text: schema.replace("'payment')", "'payment', 'fee')") };
  const entry = { charity: 7, fund: 7, at: new Date().toISOString(), since: 5 };
  net = await startNetwork([withFees, "closed-books", { text: columns.join(" ") }], {
    funds: [{ id: 7, charity: 7 }],
    entries: [
      { id: 107, kind: "donation", amount: 100_000, ...entry },
      { id: 207, kind: "fee", amount: 30_000, ...entry },
    ],
  });
});
test.afterAll(() => net.stop());

test("an entry of a new kind is shown as neither money in nor money out", async ({ page }) => {
  await page.goto(`${net.url}#/fund/7`);
  const row = page.locator('a[href="#/entry/207"]');
  await expect(row).toContainText("Fee");
  await expect(row.locator(".amount")).toHaveText("300.00");
  await expect(page.locator(".balance")).toHaveText(/^Balance1,000.00.*Not in the balance: fee300.00$/);
});

test("new columns may have the names that the app gives its own", async ({ page }) => {
  for (const [place, names] of [
    ["entry/207", ",version,since,reversed_by,app:since,until,"],
    ["fund/7", ",version,since,reversed_by,app:reversed_by\r\n"],
  ] as const) {
    await page.goto(`${net.url}#/${place}`);
    await page.reload();
    await enter(page, "Save");
    expect(readFileSync(await saved(page, "As CSV"), "utf8")).toContain(names);
  }
});
