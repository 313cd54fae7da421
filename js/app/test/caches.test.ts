// The app on a network that lists a cache.

import { readFileSync } from "node:fs";
import { expect } from "@playwright/test";
import { startCache } from "../../testing/cache";
import { appFiles, host } from "./host";
import { expectChecked, file, network, test } from "./phone";

test.use({ serviceWorkers: "block" });

test("a fund's page comes through the cache, and a donor's gifts never do", async ({ page }) => {
  const cache = await startCache(network().servers[0]?.url ?? "");
  // Even an operator who lists the donors' column is not sent their gifts.
  const columns = ["id", "fund", "charity", "kind", "at", "amount", "party"];
  const listing = cache.listedIn(readFileSync(file("net/network.json"), "utf8"), columns);
  const site = await host({ ...appFiles("/"), "/network.json": listing });
  const fetched: string[] = [];
  page.on("request", (request) => fetched.push(request.url()));
  try {
    await page.goto(`${site.url}/#/gifts?donor=77`);
    await expectChecked(page);
    expect(cache.requests).toEqual([]);

    await page.goto(`${site.url}/#/fund/7`);
    await expect(page.locator(".balance")).toBeVisible();
    await expectChecked(page);
    expect(cache.requests).toContainEqual(expect.stringMatching(/^GET \/v1\/query/));
    await expect(page.getByText("lied")).toHaveCount(0);
    expect(fetched.filter((url) => url.endsWith(".wasm"))).toEqual([expect.stringContaining("core_bg")]);
  } finally {
    site.stop();
    cache.stop();
  }
});
