// Under closed books, staff reverse an entry and send a refused one again.

import { expect } from "@playwright/test";
import { type OwnNetwork, startNetwork } from "./cluster";
import { enrolIn, makeKey, record, review, slip } from "./desk";
import { enter, expectChecked, installed, look, press, test } from "./phone";

let net: OwnNetwork;

test.describe.configure({ mode: "default" });
test.beforeAll(async () => {
  const gift = { kind: "donation", amount: 125_000, at: "2025-03-14T10:00:00Z", party: 31, category: 4, country: 9 };
  net = await startNetwork(["schema", "solvency", "safeguards", "closed-books"], {
    funds: [7, 8, 9, 10].map((id) => ({ id, charity: id, name: `Appeal ${id}` })),
    entries: [7, 8].map((id) => ({ id: 100 + id, charity: id, fund: id, ...gift })),
  });
});
test.afterAll(() => net.stop());

test("staff reverse their own charity's entry of a closed month, also offline, and only once", async ({
  page,
  context,
}) => {
  const reverse = page.getByRole("button", { name: "Reverse this donation" });
  await enrolIn(net, page, 7);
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

test("the staff's own list marks an entry that was reversed", async ({ page }) => {
  await net.sql("INSERT INTO funds (id, charity) VALUES (12, 12)", 12);
  await enrolIn(net, page, 12);
  await record(page, "donation", "5", "Raffle");
  await page.getByRole("link", { name: "See it" }).press("Enter");
  await enter(page, "Reverse this donation");
  await enter(page, "Record the reversal");
  await expect(slip(page, "Raffle").locator(".tag")).toHaveText(["Reversed", "Saved"]);
});

test("a payment that the fund could not afford is sent again once it can", async ({ page }) => {
  await enrolIn(net, page, 8);
  await record(page, "payment", "2,000", "Tents");
  await expect(slip(page, "Tents")).toContainText("The fund cannot pay out more than it has received.");
  await expect(slip(page, "Tents")).toContainText("Its balance is now 1,250.00.");
  await expect(slip(page, "Tents").getByText("is not true")).toBeHidden();
  await look(page, "refused-payment");
  await slip(page, "Tents").getByText("The proven reason").press("Enter");
  await expect(slip(page, "Tents").getByText("is not true")).toBeVisible();
  await net.sql(
    "INSERT INTO entries (id, charity, fund, kind, amount, at) VALUES (208, 8, 8, 'donation', 75000, now())",
    8,
  );
  await enter(page, "Send again");
  await expect(slip(page, "Tents").locator(".tag")).toHaveText("Saved");
  expect(await net.sql("SELECT amount FROM entries WHERE fund = 8 AND kind = 'payment'", 8)).toEqual(["200000"]);
});

test("a refused date is explained, and the entry is sent again with today's", async ({ page }) => {
  await enrolIn(net, page, 9);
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

test("an entry for a fund that has gone is refused in plain words", async ({ page, context }) => {
  await enrolIn(net, page, 10);
  await installed(page);
  await context.setOffline(true);
  await record(page, "donation", "5", "Raffle");
  await net.sql("DELETE FROM funds WHERE id = 10", 10);
  await context.setOffline(false);
  await expect(slip(page, "Raffle")).toContainText("Your charity no longer has that fund.");
});

test("a key for a charity that does not exist is not left waiting", async ({ page }) => {
  await page.goto(`${net.url}#/staff`);
  await page.getByLabel("Your charity's number").fill("999");
  await enter(page, "Make a key");
  await expect(page.getByText("This network has no charity 999.")).toBeVisible();
  await makeKey(page, 11);
  await expect(page.getByText("Charity 11 has not authorised this phone yet.")).toBeVisible();
});

test("without closed books a reversal names its entry by its memo, and a negative amount leads to it", async ({
  page,
}) => {
  const open = await startNetwork(["schema"], {
    funds: [{ id: 7, charity: 7 }],
    entries: [{ id: 1, charity: 7, fund: 7, kind: "payment", amount: 5000, at: "2025-03-14T10:00:00Z" }],
  });
  try {
    await enrolIn(open, page, 7);
    await review(page, "payment", "-50", "Refund");
    await expect(page.getByRole("dialog")).toContainText("To take an entry back, open it and choose Reverse.");
    await page.goto(`${open.url}#/entry/1`);
    await enter(page, "Reverse this payment");
    await enter(page, "Record the reversal");
    await expect(slip(page, "Reversal of entry 1").locator(".tag")).toHaveText("Saved");
    expect(await open.sql("SELECT count(*), sum(amount) FROM entries", 7)).toEqual(["2,0"]);
    await page.goto(`${open.url}#/entry/1`);
    await expect(page.getByRole("link", { name: "Reversed by an entry" })).toBeVisible();
  } finally {
    await open.stop();
  }
});
