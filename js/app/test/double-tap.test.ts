// The second tap of a double tap must do nothing, whatever has moved under the finger.

import { expect, type Locator } from "@playwright/test";
import { enrol, receipts, record, recorded, review, slip } from "./desk";
import { expectChecked, installed, look, press, site, sql, test } from "./phone";

/** Taps twice on one spot, just right of the control's centre. */
async function doubleTap(control: Locator, gapMs = 200) {
  // The step before may have tapped the same spot just now, and the app would then rightly drop both of these taps.
  await control.page().waitForTimeout(700);
  await control.tap({ trial: true });
  const { x = 0, y = 0, width = 0, height = 0 } = (await control.boundingBox()) ?? {};
  const page = control.page();
  const screen = await page.context().newCDPSession(page);
  const finger = { x: x + width / 2 + 8, y: y + height / 2 };
  const startMs = Date.now();
  for (const afterMs of [0, gapMs]) {
    await page.waitForTimeout(afterMs);
    // A real screen dates each touch itself, so a busy processor does not widen the gap.
    const timestamp = (startMs + afterMs) / 1000;
    await screen.send("Input.dispatchTouchEvent", { type: "touchStart", touchPoints: [finger], timestamp });
    await screen.send("Input.dispatchTouchEvent", { type: "touchEnd", touchPoints: [], timestamp });
  }
  await page.waitForTimeout(1000);
}

test("a double tap discards one entry, and that can be undone", async ({ page, context }) => {
  await enrol(page, 36);
  await installed(page);
  await context.setOffline(true);
  for (const memo of ["One", "Two", "Three"]) await record(page, "payment", "1", memo);
  await doubleTap(slip(page, "Three").getByRole("button", { name: "Discard" }));
  await expect(page.locator(".slips .line .memo")).toHaveText(["Two", "One"]);
  await look(page, "staff-discarded");
  await press(page, "Undo");
  await context.setOffline(false);
  await expect(page.locator(".slips .tag")).toHaveText(["Saved", "Saved", "Saved"]);
  expect(await recorded(36)).toHaveLength(3);
});

test("a double tap dismisses one refused entry", async ({ page }) => {
  await enrol(page, 37);
  for (const memo of ["One", "Two", "Three"]) await record(page, "payment", "900000", memo);
  await expect(page.locator(".slips .tag")).toHaveText(["Refused", "Refused", "Refused"]);
  await doubleTap(slip(page, "Three").getByRole("button", { name: "Dismiss" }));
  await expect(page.locator(".slips .line .memo")).toHaveText(["Two", "One"]);
});

test("two taps on Review, quick or slow, publish nothing", async ({ page }) => {
  await enrol(page, 37);
  await press(page, "Record a payment");
  await page.getByLabel("Amount").fill("5");
  await doubleTap(page.getByRole("button", { name: "Review" }));
  await expect(page.getByRole("heading", { name: "Is this payment right?" })).toBeVisible();
  await press(page, "Change");
  await doubleTap(page.getByRole("button", { name: "Review" }), 900);
  await expect(page.getByRole("heading", { name: "Is this payment right?" })).toBeVisible();
  await expect(page.locator(".slips li")).toHaveCount(0);
});

test("a double tap that closes a sheet does not reach what is behind it", async ({ page }) => {
  await enrol(page, 38);
  await review(page, "payment", "5", "Once");
  await doubleTap(page.getByRole("button", { name: "Record it" }));
  await expect(page.locator(".slips .tag")).toHaveText(["Saved"]);

  await page.goto(`${site}/app/#/fund/7`);
  await press(page, "Filter");
  await page.getByLabel("More than").fill("5");
  await doubleTap(page.getByRole("button", { name: "Apply" }));
  await expect(page).toHaveURL(/fund\/7\?over=5$/);
});

test("a double tap chooses a month, but turns two pages of the chart", async ({ page }) => {
  await page.goto(`${site}/app/#/fund/7`);
  await doubleTap(page.getByRole("link", { name: "March 2026:" }));
  await expect(page).toHaveURL(/since=2026-03-01/);

  const gifts = [2021, 2023].map((year) => `(${2000 + year}, 39, 50, 'donation', 1, '${year}-01-01')`);
  await sql(`INSERT INTO entries (id, charity, fund, kind, amount, at) VALUES ${gifts}`, 39);
  await page.goto(`${site}/app/#/fund/50`);
  await expectChecked(page);
  await doubleTap(page.getByRole("button", { name: "Earlier months" }));
  await expect(page.getByText("February 2020 to January 2021")).toBeVisible();
});

test("Undo puts an entry back in its turn, ahead of a payment that needs it", async ({ page, context }) => {
  await enrol(page, 37);
  await installed(page);
  await context.setOffline(true);
  await record(page, "donation", "900000", "Legacy");
  await record(page, "payment", "900000", "Boats");
  await slip(page, "Legacy").getByRole("button", { name: "Discard" }).press("Enter");
  await page.getByRole("button", { name: "Undo" }).press("Enter");
  await expect(page.locator(".slips .line .memo")).toHaveText(["Boats", "Legacy"]);
});

test("a refused entry that was dismissed can be brought back, and stays refused", async ({ page }) => {
  const key = await enrol(page, 37);
  await record(page, "payment", "900000", "Boats");
  await page.getByRole("button", { name: "Dismiss" }).press("Enter");
  await page.getByRole("button", { name: "Undo" }).press("Enter");
  await expect(slip(page, "Boats").locator(".tag")).toHaveText("Refused");
  expect(await receipts(key)).toHaveLength(1);
});
