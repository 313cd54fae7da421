// The form stores what staff meant: the right payee, fund and amount, once.

import { expect, type Page } from "@playwright/test";
import { type OwnNetwork, startNetwork } from "./cluster";
import { enrolIn, slip } from "./desk";
import { enter, look, test } from "./phone";

let net: OwnNetwork;

test.describe.configure({ mode: "default" });
test.beforeAll(async () => {
  net = await startNetwork(["schema", "safeguards", "closed-books", "names"], {
    funds: [1, 2, 3, 4, 5, 105, 6, 7].map((id) => ({ id, charity: id % 100 })),
    payees: [
      { charity: 2, id: 900, name: "José García" },
      { charity: 2, id: 901, name: "1922" },
    ],
  });
});
test.afterAll(() => net.stop());

async function review(page: Page, fields: Record<string, string>) {
  for (const [label, text] of Object.entries({ Amount: "5", ...fields })) await page.getByLabel(label).fill(text);
  await enter(page, "Review");
}

async function finish(page: Page, memo: string, ending = "Saved") {
  await enter(page, "Record it");
  await expect(slip(page, memo).locator(".tag")).toHaveText(ending);
}

async function pay(page: Page, payee: string, memo: string) {
  await enter(page, "Record a payment");
  await review(page, { Payee: payee, Memo: memo });
  await finish(page, memo);
}

const paid = (charity: number) =>
  net.sql(
    `SELECT p.name FROM entries e JOIN payees p ON p.charity = e.charity AND p.id = e.party
     WHERE e.fund = ${charity} ORDER BY e.memo`,
    charity,
  );

test("names that differ in a vowel sign or an accent are different payees", async ({ page }) => {
  await enrolIn(net, page, 1);
  const names = ["राम कुमार", "रीमा कुमारी", "Lê Văn Hùng", "Lê Văn Hưng"];
  for (const [n, name] of names.entries()) await pay(page, name, `Wages ${n}`);
  expect(await paid(1)).toEqual(names);
});

test("a near match is asked about, and case, spacing and Unicode form make no new payee", async ({ page }) => {
  await enrolIn(net, page, 2);
  await pay(page, "JOSÉ  garcía".normalize("NFD"), "Wages 1");
  await enter(page, "Record a payment");
  await review(page, { Payee: "Jose Garcia", Memo: "Wages 2" });
  await expect(page.getByRole("dialog").locator(".facts")).toContainText("New payeeJose Garcia");
  await look(page, "similar-payee");
  await enter(page, "Pay José García instead");
  await finish(page, "Wages 2");
  await pay(page, "1922", "Wages 3");
  expect(await paid(2)).toEqual(["José García", "José García", "1922"]);
});

test("a refused payment's spelling of a name does not replace a later one", async ({ page }) => {
  await enrolIn(net, page, 3);
  await enter(page, "Record a payment");
  await review(page, { Payee: "josé garcía", Memo: "Too old", Date: "2019-01-01" });
  await finish(page, "Too old", "Refused");
  await pay(page, "José García", "Wages");
  expect(await paid(3)).toEqual(["José García"]);
});

test("a draft that two tabs record at once is stored once", async ({ page, context }) => {
  // Neither tab hears of the other's change to the draft in time.
  await context.addInitScript(() => addEventListener("storage", (event) => event.stopImmediatePropagation()));
  await enrolIn(net, page, 4);
  await enter(page, "Record a payment");
  await review(page, { Payee: "Boatyard", Memo: "Boats" });
  const other = await context.newPage();
  await other.goto(`${net.url}#/staff`);
  for (const button of ["Continue", "Review"]) await enter(other, button);
  for (const tab of [page, other]) {
    await enter(tab, "Record it");
    await expect(tab.getByRole("dialog")).toHaveCount(0);
  }
  await expect(slip(other, "Boats").locator(".tag")).toHaveText(["Saved"]);
  expect(await paid(4)).toEqual(["Boatyard"]);
});

test("a fund that is deleted while the form is open is not replaced by another", async ({ page }) => {
  await enrolIn(net, page, 5);
  await enter(page, "Record a payment");
  const fund = page.locator("select[name=fund]");
  await fund.selectOption("105");
  await net.sql("DELETE FROM funds WHERE id = 105", 5);
  await expect(fund).not.toContainText("Fund 105");
  await review(page, {});
  await expect(page.getByRole("dialog")).toContainText("Your charity no longer has fund 105.");
});

test("an amount or a number that may be a slip is not guessed at", async ({ page }) => {
  await enrolIn(net, page, 6);
  await enter(page, "Record a payment");
  for (const Amount of ["1,000,00", "100,000,0"]) {
    await review(page, { Amount });
    await expect(page.getByRole("dialog")).toContainText(`“${Amount}” cannot be read.`);
  }
  for (const Payee of ["-5", "0712345678"]) {
    await review(page, { Payee });
    await expect(page.getByRole("dialog")).toContainText(`A payee number cannot begin with “${Payee[0]}”.`);
  }
});

test("a form that opens with an abandoned draft says so, and can be emptied", async ({ page }) => {
  await enrolIn(net, page, 7);
  await enter(page, "Record a payment");
  await page.getByLabel("Payee").fill("Boatyard");
  await page.getByLabel("Date").fill("2019-01-01");
  await page.reload();
  await enter(page, "Record a payment");
  await expect(page.getByRole("dialog")).toContainText("This is the unfinished payment");
  await look(page, "resumed-form");
  await enter(page, "Empty the form");
  await expect(page.getByLabel("Payee")).toHaveValue("");
  await expect(page.getByLabel("Date")).not.toHaveValue("2019-01-01");
  await expect(page.getByRole("dialog")).not.toContainText("unfinished");
});
