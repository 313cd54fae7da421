// The staff's form asks where it cannot know, loses nothing, and shows why it does not go on.

import { expect, type Page } from "@playwright/test";
import { type OwnNetwork, startNetwork } from "./cluster";
import { enrolIn, record, slip } from "./desk";
import { enter, look, test } from "./phone";

const CHARITIES = [1, 2, 3, 4, 5, 6];
const TABLES = {
  funds: CHARITIES.map((id) => ({ id, charity: id, name: `Appeal ${id}` })),
  entries: [{ id: 103, charity: 3, fund: 3, kind: "donation", amount: 500, at: "2025-03-14T10:00:00Z" }],
  payees: [{ charity: 5, id: 900, name: "John Otieno" }],
};
let net: OwnNetwork;

test.describe.configure({ mode: "default" });
test.beforeAll(async () => {
  net = await startNetwork(["schema", "safeguards", "closed-books", "names"], TABLES);
});
test.afterAll(() => net.stop());

async function reviewPayment(page: Page, payee: string, memo: string) {
  await enter(page, "Record a payment");
  await page.getByLabel("Amount").fill("5");
  await page.getByLabel("Payee's name").fill(payee);
  await page.getByLabel("Memo").fill(memo);
  await enter(page, "Review");
}

test("a new payee's name that two payees have taken meanwhile is asked about", async ({ page, context }) => {
  await enrolIn(net, page, 1);
  await context.setOffline(true);
  await reviewPayment(page, "John Otieno", "Bricks");
  await enter(page, "Record it");
  await net.sql("INSERT INTO payees VALUES (1, 901, 'John Otieno'), (1, 902, 'John Otieno')", 1);
  await context.setOffline(false);
  await expect(slip(page, "Bricks")).toContainText(/Refused.*Several payees now have this name/);

  await expect(async () => {
    if (!(await page.getByRole("dialog").count())) await enter(page, "Edit");
    await expect(page.locator("datalist option")).toHaveCount(2, { timeout: 1000 });
  }).toPass();
  await enter(page, "Review");
  await expect(page.getByText("Payees 901 and 902 both have this name")).toBeVisible();
  await page.getByLabel("Payee's name").fill("902");
  await enter(page, "Review");
  await enter(page, "Record it");
  await expect(slip(page, "Bricks")).toContainText("Saved");
  expect(await net.sql("SELECT party FROM entries WHERE fund = 1", 1)).toEqual(["902"]);
});

test("another person with a known payee's name can be paid as a payee of their own", async ({ page }) => {
  await enrolIn(net, page, 5);
  await reviewPayment(page, "John Otieno", "Nails");
  await expect(page.getByLabel("Amount")).toBeHidden();
  await look(page, "namesake");
  await enter(page, "another payee with the same name");
  await expect(page.getByRole("dialog")).toContainText("New payeeJohn Otieno");
  await enter(page, "Record it");
  await expect(slip(page, "Nails")).toContainText("Saved");
  const paid = "SELECT name FROM payees p JOIN entries e ON e.charity = p.charity AND e.party = p.id WHERE p.id <> 900";
  expect(await net.sql(`${paid} AND p.charity = 5`, 5)).toEqual(["John Otieno"]);
});

test("emptying the form of a refused entry can be undone", async ({ page }) => {
  const key = await enrolIn(net, page, 2);
  await net.sql(`ALTER KEY '${key}' FOR INSERT ON funds`, 2);
  await record(page, "donation", "12", "Raffle");
  await enter(page, "Edit");
  await enter(page, "Empty the form");
  await expect(page.getByLabel("Memo")).toHaveValue("");
  await look(page, "emptied");
  await enter(page, "Undo");
  await expect(page.getByLabel("Memo")).toHaveValue("Raffle");

  await enter(page, "Empty the form");
  await page.keyboard.press("Escape");
  await enter(page, "Undo");
  await expect(page.locator(".unfinished")).toContainText("Raffle");
});

test("a donation whose memo reads like a reversal's reverses nothing", async ({ page }) => {
  await enrolIn(net, page, 3);
  await record(page, "donation", "5", "Reversal of entry 103");
  await page.goto(`${net.url}#/entry/103`);
  await expect(page.getByRole("button", { name: "Reverse this donation" })).toBeVisible();
});

test("on a small screen, the reason why Review does not go on is brought into sight", async ({ page }) => {
  await enrolIn(net, page, 4);
  await page.setViewportSize({ width: 375, height: 553 });
  await enter(page, "Record a payment");
  await page.getByLabel("Amount").fill("1.250");
  await page.getByLabel("Amount").press("Enter");
  await expect(page.getByText("cannot be read")).toBeInViewport({ ratio: 0.9 });
});

test("the form speaks of a NUL in a memo, and of a donor's number that looks like a telephone's", async ({ page }) => {
  await enrolIn(net, page, 6);
  await enter(page, "Record a donation");
  await page.getByLabel("Amount").fill("5");
  await page.getByLabel("Donor number").fill("254712345678");
  await page.getByLabel("Memo").evaluate((field: HTMLInputElement) => (field.value = "a\0b"));
  await enter(page, "Review");
  await expect(page.getByText("The memo has a NUL character")).toBeVisible();
  await page.getByLabel("Memo").fill("Gift");
  await enter(page, "Review");
  await expect(page.getByRole("dialog")).toContainText("Check the donor. This looks like a telephone number");
});

test("a fund that does not exist has no summary", async ({ page }) => {
  await page.goto(`${net.url}#/fund-summary/99`);
  await expect(page.getByText("There is no fund with this number")).toBeVisible();
});
