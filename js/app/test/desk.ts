// The steps that a member of staff takes, and what the ledger then holds.

import { expect, type Page } from "@playwright/test";
import type { OwnNetwork } from "./cluster";
import { press, site, sql } from "./phone";

export const slip = (page: Page, memo: string) => page.locator(".slips li", { hasText: memo });
export const recorded = (charity: number) =>
  sql(`SELECT kind, amount, memo FROM entries WHERE fund = ${charity} AND id > 10000 ORDER BY memo`);
/** A second transaction would only be rejected for the row's id, so the rows alone would not show it. */
export const receipts = (key: string) => sql(`SELECT ending FROM troth_receipts WHERE key = '\\x${key}'`);

export async function makeKey(page: Page, charity: number) {
  await page.getByLabel("Your charity's number").fill(`${charity}`);
  await press(page, /Make a (new )?key/);
  const link = await page.getByRole("textbox", { name: "Link" }).inputValue();
  const [, key = "", proof = ""] = /authorise\/(\w+).*proof=(\w+)/.exec(link) ?? [];
  return { link, key, grant: `GRANT KEY '${key}' TO 'Ana' WITH PROOF '${proof}'` };
}

export const enrol = (page: Page, charity: number) => enrolIn({ url: `${site}/app/`, sql }, page, charity);

export async function enrolIn(net: Pick<OwnNetwork, "url" | "sql">, page: Page, charity: number) {
  await page.goto(`${net.url}#/staff`);
  const { key, grant } = await makeKey(page, charity);
  await net.sql(grant, charity);
  await expect(page.getByText(`This phone writes for charity ${charity}`)).toBeVisible();
  return key;
}

export async function review(page: Page, kind: string, amount: string, memo: string) {
  await press(page, `Record a ${kind}`);
  await page.getByLabel("Amount").fill(amount);
  await page.getByLabel("Memo").fill(memo);
  await press(page, "Review");
}

export async function record(page: Page, kind: string, amount: string, memo: string) {
  await review(page, kind, amount, memo);
  await press(page, "Record it");
  await expect(slip(page, memo)).toBeVisible();
}
