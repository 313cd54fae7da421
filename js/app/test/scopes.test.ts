// A key that goes beyond its scope is refused in plain words, and its entry is not lost.

import { expect } from "@playwright/test";
import { type OwnNetwork, startNetwork } from "./cluster";
import { makeKey, record, slip } from "./desk";
import { test } from "./phone";

const LIMITS = [
  { charity: 7, narrow: "FOR INSERT ON funds", wide: "FOR INSERT ON entries", words: "may not record entries" },
  { charity: 8, narrow: "VALID UNTIL '2020-01-01'", wide: "VALID UNTIL '2999-01-01'", words: "has expired" },
];

let net: OwnNetwork;

test.describe.configure({ mode: "default" });
test.beforeAll(async () => {
  net = await startNetwork(["schema"], { funds: LIMITS.map(({ charity }) => ({ id: charity, charity })) });
});
test.afterAll(() => net.stop());

for (const { charity, narrow, wide, words } of LIMITS) {
  test(`staff are told that their key ${words}, and send the entry again once that is put right`, async ({ page }) => {
    await page.goto(`${net.url}#/staff`);
    const { key, grant } = await makeKey(page, charity);
    await net.sql(`${grant} ${narrow}`, charity);
    await expect(page.getByText(`This phone writes for charity ${charity}`)).toBeVisible();
    await record(page, "donation", "5", "Gift");
    await expect(slip(page, "Gift")).toContainText(`This phone's key ${words}. Ask your charity`);

    await net.sql(`ALTER KEY '${key}' ${wide}`, charity);
    await page.getByRole("button", { name: "Send again" }).press("Enter");
    await expect(slip(page, "Gift").locator(".tag")).toHaveText("Saved");
    expect(await net.sql(`SELECT amount FROM entries WHERE fund = ${charity}`, charity)).toEqual(["500"]);
  });
}
