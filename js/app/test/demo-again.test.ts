import { expect } from "@playwright/test";
import { freePorts, startTroth } from "../../testing/troth";
import { DIST } from "./host";
import { expectChecked, look, press, test } from "./phone";

test("a second demo on the same origin is another network, which the visitor can take up", async ({ page }) => {
  const port = String(await freePorts());
  for (const isFirst of [true, false]) {
    const demo = await startTroth(["demo", "--app", DIST, "--app-port", port], /Ctrl-C/);
    try {
      await page.goto(/http:\S+#\/\?network=\w+/.exec(demo.output)?.[0] ?? "");
      if (!isFirst) {
        await expect(page.getByRole("button", { name: "Replace my network" })).toBeVisible();
        await look(page, "demo-again");
        await press(page, "Replace my network");
      }
      await expectChecked(page);
      await page.getByRole("link", { name: "Staff" }).click();
      await expect(page.getByLabel("Your charity's number")).toHaveValue("7");
      await press(page, "Make a key");
      await press(page, "have a charity authorise");
      await press(page, "Record a payment");
      await page.getByLabel("Amount").fill("42");
      await press(page, "Review");
      await press(page, "Record it");
      await expect(page.locator(".slips .tag")).toHaveText(["Saved"]);
    } finally {
      await demo.stop();
    }
  }
});
