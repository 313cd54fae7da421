// Under a schema that lets a charity rewrite its books, a donor sees that it did.

import { expect } from "@playwright/test";
import { type OwnNetwork, startNetwork } from "./cluster";
import { expectChecked, look, press, test } from "./phone";

const INSERT = "INSERT INTO entries (id, charity, fund, kind, amount, at, memo) VALUES";
const by = (charity: number) => `\\d+ \\w+ \\d{4}, [\\d:]{8} UTC, by charity ${charity}$`;
let net: OwnNetwork;

test.describe.configure({ mode: "default" });
// Without the service worker and the second part of the core, all must come from the first download.
test.use({ serviceWorkers: "block" });
test.beforeEach(({ context }) => context.route(/\/rest[\w-]*\.wasm$/, (route) => route.abort()));
test.beforeAll(async () => {
  const row = (id: number, fund: number, kind: string, amount: number, party: number, memo: string) => {
    return { id, charity: fund, fund, kind, amount, at: "2025-03-14T10:00:00Z", party, memo };
  };
  net = await startNetwork(["schema"], {
    funds: [7, 8, 9].map((id) => ({ id, charity: id, name: `Appeal ${id}` })),
    entries: [
      row(1, 7, "donation", 50_000_000, 0, "Grant"),
      row(2, 7, "payment", 9_900_000, 900, "Consultancy"),
      row(3, 7, "payment", 5_000_000, 900, "Vehicles"),
      row(4, 8, "donation", 2_500, 41, "Gift"),
      row(5, 8, "donation", 7_500, 41, "Gift"),
      ...[10, 11, 12, 13, 14].map((id) => row(id, 9, "donation", 100, 0, "Gift")),
    ],
  });
});
test.afterAll(() => net.stop());

test("a deleted, a back-dated and a changed payment are on a fund's first screen", async ({ page }) => {
  await net.sql(`${INSERT} (20, 7, 7, 'payment', 100, now(), 'On time')`, 7);
  await page.goto(`${net.url}#/fund/7`);
  await expect(page.getByRole("link", { name: "On time" })).toBeVisible();
  await expect(page.getByText("No entry was changed, deleted or back-dated.")).toBeVisible();
  await look(page, "unrevised");

  await net.sql("DELETE FROM entries WHERE id = 2", 7);
  await net.sql(`${INSERT} (21, 7, 7, 'payment', 120000, '2025-05-02', 'Water filters')`, 7);
  await net.sql("UPDATE entries SET amount = 50000 WHERE id = 3", 7);
  await page.reload();
  const revisions = page.locator(".revisions li");
  const expected = [
    `^Changed Payment of 50,000.00, dated 14 March 2025. Now 500.00.${by(7)}`,
    `^Deleted Payment of 99,000.00, dated 14 March 2025. ${by(7)}`,
    `^Back-dated Payment of 1,200.00, dated 2 May 2025. ${by(7)}`,
  ].map((text) => new RegExp(text));
  await expect(revisions).toHaveText(expected);
  await expectChecked(page);
  await expect(revisions.last()).toBeInViewport({ ratio: 1 });
  await expect(page.locator(".entries li:has(.tag)")).toHaveText([/^Water filters.*Back-dated/, /^Vehicles.*Changed/]);
  await look(page, "revised");
  await page.locator(".aside").scrollIntoViewIfNeeded();
  await look(page, "revised-statement");

  await page.goto(`${net.url}#/fund/7?kind=donation`);
  await expect(page.locator(".entries li")).toHaveCount(1);
  await expect(revisions).toHaveText(expected);

  await page.goto(`${net.url}#/entry/2`);
  await expect(page.locator(".timeline li").first()).toHaveText(
    /^Deleted\d+ \w+ \d{4}, [\d:]{8} UTC, in block [\d,]+, by charity 7\./,
  );
});

test("a donor whose gifts were deleted or given to another is not told that there are none", async ({ page }) => {
  await net.sql("DELETE FROM entries WHERE id = 4", 8);
  await net.sql("UPDATE entries SET party = 42 WHERE id = 5", 8);
  await page.goto(`${net.url}#/gifts?donor=41`);
  await expect(page.locator(".revisions li")).toHaveText([
    new RegExp(`^Changed Donation of 75.00.*Now under another donor.${by(8)}`),
    new RegExp(`^Deleted Donation of 25.00.*${by(8)}`),
  ]);
  await expectChecked(page);
  await expect(page.locator(".empty")).toContainText("entries were changed or deleted");
  await expect(page.getByText("There are none")).toHaveCount(0);
  await look(page, "gifts-deleted");

  await page.goto(`${net.url}#/gifts?donor=43`);
  await expect(page.getByText("There are none")).toBeVisible();
});

test("later changes hide no earlier revision, and each is listed once", async ({ page }) => {
  await net.sql(`${INSERT} (30, 9, 9, 'payment', 300, '1901-01-01', 'Old')`, 9);
  await net.sql("UPDATE entries SET memo = 'Tidied' WHERE fund = 9", 9);
  await page.goto(`${net.url}#/fund/9`);
  await expect(page.locator(".entries .tag")).toHaveText(Array(6).fill("Changed"));
  await expect(page.locator(".revisions li")).toHaveCount(3);
  await press(page, "More revisions");
  await expect(page.locator(".revisions .tag")).toHaveText([...Array(6).fill("Changed"), "Back-dated"]);
  await expect(page.getByRole("button", { name: "More revisions" })).toHaveCount(0);
});

const gifts = (first: number, count: number, charity: number, fund: number) =>
  `${INSERT} ${Array.from({ length: count }, (_, n) => `(${first + n}, ${charity}, ${fund}, 'donation', 500, now(), '')`)}`;

test("an entry that was moved is a change for the fund and the donor that it came to", async ({ page }) => {
  await net.sql("INSERT INTO funds (id, charity) VALUES (10, 10), (110, 10)", 10);
  await net.sql(`${gifts(100, 2, 10, 10)}; ${gifts(110, 20, 10, 110)}`, 10);
  await page.goto(`${net.url}#/fund/110`);
  await expect(page.getByText("No entry was changed")).toBeVisible();
  await net.sql("UPDATE entries SET fund = 110, party = 53 WHERE id = 100", 10);
  const moved = /^Changed Donation of 5.00.*Now in fund 110 instead of 10, under donor 53 instead of 0\./;
  for (const view of ["gifts?donor=53", "fund/110"]) {
    await page.goto(`${net.url}#/${view}`);
    await expect(page.locator(".revisions li")).toHaveText([moved]);
  }

  await net.sql("DELETE FROM entries WHERE id = 101", 10);
  await net.sql(gifts(101, 1, 10, 110), 10);
  await page.reload();
  await expect(page.locator(".revisions li")).toHaveText([/in fund 110 instead of 10\./, moved]);
});

test("where the search for moved entries is long, no all-clear is given without it", async ({ page }) => {
  await net.sql("INSERT INTO funds (id, charity) VALUES (11, 11), (111, 11)", 11);
  await net.sql(gifts(1000, 520, 11, 11), 11);
  await net.sql(gifts(2000, 520, 11, 111), 11);
  await net.sql("UPDATE entries SET fund = 111 WHERE id = 1000", 11);
  await net.sql("UPDATE entries SET memo = 'Tidied' WHERE fund = 11", 11);
  await page.goto(`${net.url}#/fund/111`);
  await expectChecked(page);
  await expect(page.getByText("No entry was changed")).toHaveCount(0);
  await press(page, "Check that too");
  await expect(page.locator(".revisions li")).toHaveText([/Now in fund 111 instead of 11\./]);
});
