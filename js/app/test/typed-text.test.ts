// What a person has typed or begun is not lost, whatever interrupts them.

import { readFileSync } from "node:fs";
import { expect, type Page } from "@playwright/test";
import { enrol, makeKey, recorded, review, slip } from "./desk";
import { enter, expectChecked, fillStorage, look, press, site, sql, stamp, test } from "./phone";
import { entries } from "./sample";

async function begin(page: Page, memo: string) {
  await press(page, "Record a payment");
  await page.getByLabel("Amount").fill("12.50");
  await page.getByLabel("Memo").fill(memo);
}

async function loseSignal(page: Page) {
  await page.context().setOffline(true);
  await expect(stamp(page)).toContainText("Not current");
  await page.context().setOffline(false);
}

test("an entry's text survives Back and the app's closing, and is recorded once", async ({ page, context }) => {
  await page.goto(`${site}/app/`);
  await enrol(page, 3);
  await begin(page, "Tents for the camp");
  await page.goBack();
  await page.goForward();
  await press(page, "Record a payment");
  await expect(page.getByLabel("Memo")).toHaveValue("Tents for the camp");
  await page.close();

  const tabs = [await context.newPage(), await context.newPage()] as const;
  for (const tab of tabs) {
    await tab.goto(`${site}/app/#/staff`);
    await expect(tab.locator(".unfinished")).toContainText(/12\.50.*Tents for the camp/);
  }
  await look(tabs[1], "staff-unfinished");
  for (const button of ["Continue", "Review", "Record it"]) await press(tabs[1], button);
  for (const tab of tabs) {
    await expect(slip(tab, "Tents")).toContainText("Saved");
    await expect(tab.locator(".unfinished")).toHaveCount(0);
  }
  expect(await recorded(3)).toEqual(["payment,1250,Tents for the camp"]);
});

test("a form closes and keeps its text if the page is left and reached again before it is redrawn", async ({
  page,
}) => {
  await enrol(page, 3);
  await begin(page, "Blankets");
  await page.evaluate(() => {
    location.hash = "#/";
    location.hash = "#/staff";
  });
  await expect(page.getByRole("dialog")).toHaveCount(0);
  await enter(page, "Record a payment");
  await expect(page.getByLabel("Memo")).toHaveValue("Blankets");
});

test("an entry's text survives its key's revocation, and is recorded with the next key", async ({ page }) => {
  const key = await enrol(page, 4);
  await begin(page, "Half typed");
  await sql(`REVOKE KEY '${key}'`, 4);
  await expect(page.getByText("Charity 4 has revoked")).toBeVisible();
  await expect(page.getByLabel("Memo")).toHaveValue("Half typed");
  await look(page, "record-revoked");
  await press(page, "Review");
  await expect(page.getByRole("button", { name: "Record it" })).toBeDisabled();
  await press(page, "Close");
  await expect(page.locator(".unfinished")).toContainText("Half typed");
  await sql((await makeKey(page, 4)).grant, 4);
  for (const button of ["Continue", "Review", "Record it"]) await press(page, button);
  await expect(slip(page, "Half typed")).toContainText("Saved");
});

test("a long memo is not cut, and is kept until it is thrown away, even with storage full", async ({ page }) => {
  await enrol(page, 37);
  await fillStorage(page);
  const memo = "0123456789".repeat(25);
  await begin(page, memo);
  await expect(page.getByLabel("Memo")).toHaveValue(memo);
  await press(page, "Review");
  await expect(page.getByRole("dialog")).toContainText("The memo has 250 characters. Shorten it to 200.");
  await page.keyboard.press("Escape");
  await expect(page.locator(".unfinished")).toContainText(memo);
  await press(page, "Throw it away");
  await press(page, "Record a payment");
  await expect(page.getByLabel("Memo")).toHaveValue("");
});

test("an entry that is stored just as the app closes is not offered again", async ({ page }) => {
  await enrol(page, 5);
  await review(page, "payment", "1", "Once");
  // The draft stays on disk, as it would if the page closed now.
  await page.evaluate(() => (Storage.prototype.removeItem = () => {}));
  await press(page, "Record it");
  await expect(slip(page, "Once")).toBeVisible();
  await page.reload();
  await press(page, "Record a payment");
  await expect(page.getByLabel("Memo")).toHaveValue("");
});

test("a loss of signal or a switch of apps keeps a half-filled filter and the chart's months", async ({ page }) => {
  await page.goto(`${site}/app/#/fund/7`);
  await expectChecked(page);
  await press(page, "Earlier months");
  await press(page, "Filter");
  await page.getByLabel("More than").fill("12");
  await loseSignal(page);
  await expectChecked(page);
  await page.evaluate(() => dispatchEvent(new Event("visibilitychange")));
  await expectChecked(page);
  await expect(page.getByLabel("More than")).toHaveValue("12");
  await expect(page.getByText("July 2024 to June 2025")).toBeVisible();
});

test("a file that is being saved arrives after a loss of signal", async ({ page, context }) => {
  await page.goto(`${site}/app/#/fund/7`);
  await expectChecked(page);
  let release = () => {};
  const held = new Promise<void>((resolve) => (release = resolve));
  await context.route("**/v1/**", (route) => held.then(() => route.continue()).catch(() => {}));
  await press(page, "Save");
  await press(page, "As CSV");
  await loseSignal(page);
  const download = page.waitForEvent("download");
  release();
  const lines = readFileSync(await (await download).path(), "utf8")
    .trim()
    .split("\n");
  expect(lines).toHaveLength(1 + entries.filter(({ fund }) => fund === 7).length);
});

test("every other form keeps its text through Back and a reload", async ({ page }) => {
  const forms = [
    { view: "", label: "A fund's name" },
    { view: "gifts", label: "Donor number" },
    { view: "staff", label: "Your charity's number" },
    { view: "network", label: "Paste a link" },
    { view: `authorise/${"a".repeat(64)}?proof=${"b".repeat(128)}`, label: "Whose phone" },
    { view: "fund/7", label: "More than", opener: "Filter" },
  ];
  for (const { view, label, opener } of forms) {
    await page.goto(`${site}/app/#/charities`);
    await page.goto(`${site}/app/#/${view}`);
    if (opener) await press(page, opener);
    await page.getByLabel(label).fill("123");
    await page.goBack();
    await page.reload();
    await page.goForward();
    if (opener) await press(page, opener);
    await expect(page.getByLabel(label)).toHaveValue("123");
  }
});

test("an entry that another tab has recorded does not stay open to be recorded again", async ({ page, context }) => {
  await enrol(page, 37);
  await review(page, "payment", "900000", "Boats");
  const other = await context.newPage();
  await other.goto(`${site}/app/#/staff`);
  for (const button of ["Continue", "Review", "Record it"]) await press(other, button);
  await expect(slip(page, "Boats")).toBeVisible();
  await expect(page.getByRole("dialog")).toHaveCount(0);
});

test("saving while offline fails without asking a server", async ({ page, context }) => {
  await page.goto(`${site}/app/#/fund/7`);
  await press(page, "Save");
  await context.setOffline(true);
  await expect(stamp(page)).toContainText("This phone is offline.");
  await enter(page, "As CSV");
  await expect(page.getByRole("dialog")).toContainText("This phone is offline. Try again once it is back.");
});

test("gifts name their donor, whatever number is left in the box", async ({ page }) => {
  await page.goto(`${site}/app/#/gifts`);
  await page.getByLabel("Donor number").fill("5");
  await enter(page, "Find");
  await expectChecked(page);
  await page.getByLabel("Donor number").fill("6");
  await page.reload();
  await expect(page.getByLabel("Donor number")).toHaveValue("6");
  await expect(page.getByText("Shown for donor 5")).toBeVisible();
});
