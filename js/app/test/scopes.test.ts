// A key that goes beyond its scope is refused in plain words, and its entry is not lost.

import { expect } from "@playwright/test";
import { type OwnNetwork, startNetwork } from "./cluster";
import { makeKey, record, slip } from "./desk";
import { test } from "./phone";

const LIMITS = [
  {
    charity: 7,
    narrow: "FOR INSERT ON funds",
    wide: "FOR INSERT ON entries",
    words: "may not record entries",
    standing: "This phone writes for charity 7, as Ana. But the key is not allowed to record entries.",
  },
  {
    charity: 8,
    narrow: "VALID UNTIL '2020-01-01'",
    wide: "VALID UNTIL '2999-01-01'",
    words: "has expired",
    standing: "This phone's key expired on 1 January 2020",
  },
];

let net: OwnNetwork;

test.describe.configure({ mode: "default" });
test.beforeAll(async () => {
  net = await startNetwork(["schema"], { funds: LIMITS.map(({ charity }) => ({ id: charity, charity })) });
});
test.afterAll(() => net.stop());

for (const { charity, narrow, wide, words, standing } of LIMITS) {
  test(`staff are told that their key ${words}, and send the entry again once that is put right`, async ({ page }) => {
    await page.goto(`${net.url}#/staff`);
    const { key, grant } = await makeKey(page, charity);
    await net.sql(`${grant} ${narrow}`, charity);
    await expect(page.getByText(standing)).toBeVisible();
    await record(page, "donation", "5", "Gift");
    await expect(slip(page, "Gift")).toContainText(`This phone's key ${words}. Ask your charity`);

    await net.sql(`ALTER KEY '${key}' ${wide}`, charity);
    await page.getByRole("button", { name: "Send again" }).press("Enter");
    await expect(slip(page, "Gift").locator(".tag")).toHaveText("Saved");
    expect(await net.sql(`SELECT amount FROM entries WHERE fund = ${charity}`, charity)).toEqual(["500"]);
  });
}

test("neither staff nor their charity are told that an expired key writes", async ({ page, context }) => {
  await page.goto(`${net.url}#/staff`);
  const { link, key, grant } = await makeKey(page, 9);
  await net.sql(`${grant} FOR ALL VALID UNTIL '2999-01-01'`, 9);
  const manager = await context.newPage();
  await manager.goto(link);
  for (const tab of [page, manager]) {
    await expect(tab.getByText("writes for charity 9, as Ana. The key expires on 1 January 2999")).toBeVisible();
  }
  await net.sql(`ALTER KEY '${key}' VALID UNTIL '2020-01-01'`, 9);
  for (const tab of [page, manager]) {
    await tab.reload();
    await expect(tab.getByText("expired on 1 January 2020")).toBeVisible();
    await expect(tab.getByText("writes for charity")).toHaveCount(0);
  }
});
