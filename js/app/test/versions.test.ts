// The app among servers that claim another version.

import { expect } from "@playwright/test";
import { site, test } from "./phone";

test("servers of another version are not called liars, and the app suggests an update", async ({ page, context }) => {
  const json = { code: "other_version", wire_version: 200 };
  const headers = { "access-control-allow-origin": "*" };
  await context.route("**/v1/query*", (route) => route.fulfill({ status: 400, json, headers }));
  await page.goto(`${site}/app/#/fund/7`);
  await expect(page.locator("body")).toContainText("say that they run another version. This app may need an update.");
  await expect(page.locator("body")).not.toContainText("lied");
});
