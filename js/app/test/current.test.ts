// Lies, and data that is no longer current.

import { expect } from "@playwright/test";
import { expectChecked, fillStorage, installed, look, network, press, site, sql, stamp, test } from "./phone";
import { funds } from "./sample";

test("a lie is shown with the server that told it, and the answer comes from another", async ({ page, context }) => {
  const liar = network("net/liars.json").servers[0]?.url ?? "";
  // The phone draws a server at random, so the honest ones are late until the liar has had its say.
  const told = page.waitForEvent("requestfinished", (request) => request.url().startsWith(`${liar}/v1/query`));
  await context.route("**/v1/query*", async (route) => {
    if (!route.request().url().startsWith(liar)) await told;
    await route.continue();
  });
  await page.goto(`${site}/lying/`);
  const notice = page.getByRole("alert");
  await expect(notice).toContainText("Server 0 lied, and this phone caught it.");
  await expect(notice).toContainText(/server [123] proved the answer/);
  await expect(notice).toContainText(liar);
  await expect(page.locator(".rows .memo")).toHaveText(funds.slice(0, 20).map(({ name }) => name));
  await expectChecked(page);
  await look(page, "lie");
  await press(page, "Dismiss");
  await expect(page.getByText("Server 0 lied")).toHaveCount(0);
});

test("with only liars in reach, no row is shown", async ({ page, context }) => {
  const lying = network("net/liars.json");
  await context.route("**/network.json", (route) =>
    route.fulfill({ json: { ...lying, servers: lying.servers.slice(0, 1) } }),
  );
  await page.goto(`${site}/lying/`);
  await expect(stamp(page)).toContainText("Nothing could be checked.");
  await expect(page.getByRole("alert")).toContainText("Server 0 lied");
  await expect(page.locator(".rows li")).toHaveCount(0);
  await look(page, "only-liars");
});

test("offline, the app still opens and shows nothing as current; then it comes back", async ({ page, context }) => {
  await page.goto(`${site}/app/#/fund/11`);
  await expect(page.locator(".balance")).toContainText("500,000.00");
  await expectChecked(page);
  await installed(page);

  await context.setOffline(true);
  await expect(stamp(page)).toContainText("Not current. This phone is offline.");
  await expect(stamp(page)).toContainText(/This was checked [4-9] seconds ago/);
  await look(page, "offline");
  await sql("INSERT INTO entries VALUES (3002, 11, 11, 'donation', 100, '2026-03-14', 0, 0, 0, 'Meanwhile')", 11);

  await page.reload();
  await expect(stamp(page)).toContainText("This phone is offline.");
  await expect(page.locator(".balance")).toHaveCount(0);
  await look(page, "offline-reload");

  await context.setOffline(false);
  await expect(page.locator(".balance")).toContainText("500,001.00");
  await expectChecked(page);
});

for (const [how, hours] of [
  ["sleep", 3],
  ["a clock that is set back", -3],
] as const) {
  test(`after ${how}, an answer is not current until it is checked again`, async ({ page, context }) => {
    await page.goto(`${site}/app/#/charities`);
    await expectChecked(page);
    await context.route("**/v1/**", (route) => route.abort());
    // As in sleep, the wall clock jumps, the steady clock does not, and no event says so.
    await page.evaluate((ms) => {
      const now = Date.now;
      Date.now = () => now() + ms;
    }, hours * 3_600_000);
    await expect(stamp(page)).toContainText(/Not current.*checked 3 hours ago/);
    await context.unrouteAll();
    await expectChecked(page);
  });
}

test("a page that is left open sees new rows", async ({ page }) => {
  await page.goto(`${site}/app/#/fund/12`);
  await expect(page.locator(".entries li")).toHaveCount(1);
  await sql("INSERT INTO entries VALUES (3003, 12, 12, 'donation', 100, '2026-03-14', 0, 0, 0, 'Later')", 12);
  await expect(page.getByRole("link", { name: "Later" })).toBeVisible();
});

test("a view is not called checked while a part of it is still missing", async ({ page, context }) => {
  await page.goto(`${site}/app/#/fund/7`);
  await expect(page.locator(".entries").first()).toBeVisible();
  await expectChecked(page);
  let release = () => {};
  const held = new Promise<void>((resolve) => (release = resolve));
  await context.route("**/v1/**", (route) => held.then(() => route.continue()).catch(() => {}));
  await page.goto(`${site}/app/#/fund/7?kind=payment`);
  await expect(page.getByText("Waiting for proof of these entries")).toBeVisible();
  await expect(page.locator(".balance")).toBeVisible();
  expect(await stamp(page).innerText()).toContain("Asking a server for proof");
  await page.locator(".aside").scrollIntoViewIfNeeded();
  await look(page, "part-waiting");
  release();
  await expectChecked(page);
  await expect(page.locator(".entries").first()).toBeVisible();
});

test("a phone whose localStorage is full still shows its answers", async ({ page }) => {
  await page.goto(`${site}/files/ours.json`);
  await fillStorage(page);
  await page.goto(`${site}/app/#/gifts`);
  await page.getByLabel("Donor number").fill("5");
  await press(page, "Find");
  await expectChecked(page);
  await expect(page.locator(".entries").first()).toBeVisible();
});
