// Staff are warned of likely mistakes, and can put right those that they have made.

import { expect, type Page } from "@playwright/test";
import { type OwnNetwork, startNetwork } from "./cluster";
import { enrolIn, slip } from "./desk";
import { enter, installed, look, test } from "./phone";

const CHARITIES = [1, 2, 3, 4, 5];
const TABLES = {
  funds: CHARITIES.map((id) => ({ id, charity: id })),
  entries: CHARITIES.map((id) => ({
    id: 100 + id,
    charity: id,
    fund: id,
    kind: "donation",
    amount: 10_000,
    at: "2025-03-14T10:00:00Z",
  })),
};
const dialog = (page: Page) => page.getByRole("dialog");
const tag = (page: Page, memo: string) => slip(page, memo).locator(".status .tag");

async function review(page: Page, fields: Record<string, string>) {
  for (const [label, text] of Object.entries(fields)) await page.getByLabel(label).fill(text);
  await enter(page, "Review");
}

async function record(
  page: Page,
  kind: string,
  fields: { Memo: string; Amount: string; Payee?: string },
  ending = "Saved",
) {
  await enter(page, `Record a ${kind}`);
  await review(page, fields);
  await enter(page, "Record it");
  await expect(tag(page, fields.Memo)).toHaveText(ending);
}

async function reverseOffline(page: Page, memos: string[]) {
  await installed(page);
  await page.context().setOffline(true);
  await page.reload();
  for (const memo of memos) {
    await slip(page, memo).getByRole("button", { name: "Reverse" }).press("Enter");
    await enter(page, "Record the reversal");
    await expect(dialog(page)).toHaveCount(0);
  }
}

test.describe("with closed books and names", () => {
  let net: OwnNetwork;
  test.describe.configure({ mode: "default" });
  test.beforeAll(async () => {
    const payees = CHARITIES.map((charity) => ({ charity, id: 900, name: "Acacia Freight" }));
    net = await startNetwork(["schema", "solvency", "safeguards", "closed-books", "names"], { ...TABLES, payees });
  });
  test.afterAll(() => net.stop());
  const written = (charity: number) =>
    net.sql(`SELECT amount, party FROM entries WHERE fund = ${charity} AND id > 1000 ORDER BY amount`, charity);

  test("a misspelt payee is asked about, and the one that was chosen stays chosen", async ({ page }) => {
    await enrolIn(net, page, 1);
    await enter(page, "Record a payment");
    const offer = page.getByRole("button", { name: "Pay Acacia Freight instead" });
    const names = { "Baobab Freight": 0, "Acacia Freight Ltd": 1, "Acaca Frieght": 1, "Acacia Freight": 0 };
    for (const [name, offers] of Object.entries(names)) {
      await review(page, { Amount: "٥", Payee: name, Memo: "Lorries" });
      await expect(dialog(page).locator(".facts")).toContainText(name);
      await expect(offer).toHaveCount(offers);
      await enter(page, "Change");
    }
    await review(page, { Payee: "Acacia Frieght" });
    await offer.press("Enter");
    await enter(page, "Change");
    await expect(page.getByLabel("Payee")).toHaveValue("Acacia Freight");
    await expect(page.getByLabel("Memo")).toHaveValue("Lorries");
    await review(page, { Amount: "6" });
    await enter(page, "Record it");
    await expect(tag(page, "Lorries")).toHaveText("Saved");
    expect(await written(1)).toEqual(["600,900"]);
  });

  test("the review warns of an unknown number, a telephone number and a huge amount", async ({ page }) => {
    await enrolIn(net, page, 2);
    await enter(page, "Record a payment");
    const cases: [string, string, RegExp[]][] = [
      ["5", "900", []],
      ["5", "901", [/no payee .* 901/]],
      ["5", "254712345678", [/telephone/]],
      ["92,233,720,368,547,758.07", "Ali 0712 345 678", [/unusually large/, /telephone/]],
    ];
    for (const [amount, payee, warnings] of cases) {
      await review(page, { Amount: amount, Payee: payee });
      await expect(dialog(page).locator(".facts")).toBeVisible();
      await expect(dialog(page).getByRole("alert")).toHaveText(warnings);
      if (warnings.length > 1) await look(page, "warnings");
      await enter(page, "Change");
    }
  });

  test("a refused entry says when the fund has enough, and can be edited", async ({ page }) => {
    await enrolIn(net, page, 3);
    await record(page, "payment", { Amount: "150", Payee: "Acacia Freight", Memo: "Tents" }, "Refused");
    await expect(slip(page, "Tents")).toContainText(
      "cannot pay out more than it has received. Its balance is now 100.00",
    );
    await record(page, "donation", { Amount: "50", Memo: "Gift" });
    await expect(slip(page, "Tents")).toContainText("but has enough now");
    await page.getByRole("button", { name: "Edit" }).evaluate((edit) => edit.scrollIntoView({ block: "center" }));
    await look(page, "refused-entry");
    await enter(page, "Edit");
    await expect(page.getByLabel("Amount")).toHaveValue("150.00");
    await review(page, { Amount: "15" });
    await enter(page, "Record it");
    await expect(tag(page, "Tents")).toHaveText(["Saved"]);
    expect(await written(3)).toEqual(["1500,900", "5000,0"]);
  });

  test("a draft that was thrown away can be had back", async ({ page }) => {
    await enrolIn(net, page, 4);
    await enter(page, "Record a payment");
    await page.getByLabel("Memo").fill("Half written");
    await enter(page, "Close");
    await enter(page, "Throw it away");
    await expect(page.locator(".unfinished")).toHaveCount(0);
    await enter(page, "Undo");
    await enter(page, "Continue");
    await expect(page.getByLabel("Memo")).toHaveValue("Half written");
  });

  test("a saved entry can be reversed offline", async ({ page, context }) => {
    await enrolIn(net, page, 5);
    await record(page, "payment", { Amount: "5", Payee: "Acacia Freight", Memo: "Fuel" });
    await reverseOffline(page, ["Fuel"]);
    await context.setOffline(false);
    await expect(tag(page, "Reversal of entry")).toHaveText("Saved");
    expect(await written(5)).toEqual(["-500,900", "500,900"]);
  });
});

test("an offline reversal is refused if its entry has been deleted meanwhile", async ({ page, context }) => {
  const net = await startNetwork(["schema"], TABLES);
  try {
    await enrolIn(net, page, 1);
    await record(page, "payment", { Amount: "5", Memo: "Fuel" });
    await reverseOffline(page, ["Fuel"]);
    await net.sql("DELETE FROM entries WHERE fund = 1 AND memo = 'Fuel'", 1);
    await context.setOffline(false);
    await expect(slip(page, "Reversal of entry")).toContainText("has since been changed or deleted");
    expect(await net.sql("SELECT count(*) FROM entries WHERE amount < 0", 1)).toEqual(["0"]);
  } finally {
    await net.stop();
  }
});
