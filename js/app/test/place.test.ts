// Going back keeps the place.

import { expect, type Page } from "@playwright/test";
import { expectChecked, installed, look, network, site, stamp, test } from "./phone";

const WAYS_BACK = {
  "the browser's Back": (page: Page) => page.goBack(),
  "the page's own link": (page: Page) => page.locator(".back", { hasText: "Fund 7" }).press("Enter"),
};

for (const [way, goBack] of Object.entries(WAYS_BACK)) {
  test(`${way} returns from an entry to the same filter, rows and position`, async ({ page }) => {
    const [view, rows] = [`${site}/app/#/fund/7?kind=payment&order=oldest`, page.locator(".entries a")];
    await page.goto(view);
    await expectChecked(page);
    await page.getByRole("button", { name: "Show more" }).press("Enter");
    await expect(rows).toHaveCount(50);
    await expectChecked(page);
    await rows.nth(40).evaluate((row) => row.scrollIntoView({ block: "center" }));
    await rows.nth(40).press("Enter");
    await expect(page.locator(".figure")).toBeInViewport();

    await goBack(page);
    await expect(page).toHaveURL(view);
    await expect(rows).toHaveCount(50);
    await expect(rows.nth(40)).toBeInViewport();
  });
}

test("the list of funds keeps its place on the way back, and starts afresh from its tab", async ({ page }) => {
  const rows = page.locator(".rows a:has(.fund)");
  await page.goto(`${site}/app/`);
  await expectChecked(page);
  await page.getByRole("button", { name: "Show more" }).press("Enter");
  await expect(rows.nth(30)).toContainText("balance");
  await rows.nth(30).evaluate((row) => row.scrollIntoView({ block: "center" }));
  await rows.nth(30).press("Enter");
  await expect(page.locator(".balance")).toBeVisible();
  await page.goBack();
  await expect(rows.nth(30)).toBeInViewport();

  await rows.nth(30).press("Enter");
  await expect(page.locator(".balance")).toBeVisible();
  await page.locator(".tabs").getByRole("link", { name: "Funds" }).press("Enter");
  await expect(rows).toHaveCount(20);
  await expect(rows.first()).toBeInViewport();
});

test("the position comes back before any answer, and a late answer does not undo a scroll", async ({
  page,
  context,
}) => {
  const top = () => page.evaluate(() => Math.round(scrollY));
  await page.goto(`${site}/app/#/fund/7`);
  await expectChecked(page);
  await page.evaluate(() => {
    scrollTo(0, 1500);
    location.hash = "#/entry/2001";
  });
  await expect(page.locator(".figure")).toBeInViewport();
  await installed(page);

  await context.setOffline(true);
  await page.goBack();
  await expect.poll(top).toBe(1500);
  await expect(stamp(page)).toBeInViewport();
  await page.evaluate(() => scrollTo(0, 1200));
  await context.setOffline(false);
  await expect(page.locator(".entries a")).toHaveCount(25);
  await expectChecked(page);
  expect(await top()).toBe(1200);
});

test("a link with a filter opens with its answer on the first screen", async ({ page }) => {
  await page.goto(`${site}/app/#/fund/7?kind=payment&since=2026-03-01&until=2026-03-31&network=${network().id}`);
  await expectChecked(page);
  await expect(page.getByText("No entry was changed, deleted or back-dated.")).toBeInViewport();
  await expect(page.locator(".totals")).toBeInViewport();
  await expect(page.locator(".entries a").first()).toBeInViewport({ ratio: 1 });
  await look(page, "shared-filter");
});

test("Back closes a sheet although it changes only the filter", async ({ page }) => {
  await page.goto(`${site}/app/#/fund/7`);
  await expectChecked(page);
  await page.goto(`${site}/app/#/fund/7?kind=payment`);
  await page.getByRole("button", { name: "Share" }).press("Enter");
  await expect(page.getByRole("dialog")).toHaveCount(1);
  await page.goBack();
  await expect(page.getByRole("dialog")).toHaveCount(0);
});
