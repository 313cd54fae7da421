import { expect } from "@playwright/test";
import { startTroth } from "../../testing/troth";
import { DIST } from "./host";
import { expectChecked, look, press, test } from "./phone";

test("in `troth demo` a visitor makes a server lie, sees it caught, and records a payment", async ({ page }) => {
  const demo = await startTroth(["demo", "--app", DIST, "--app-port", "0"], /Ctrl-C/);
  try {
    const link = /http:\S+#\/\?network=\w+/.exec(demo.output)?.[0] ?? "";
    const liar = (await (await fetch(new URL("network.json", link))).json()).servers[3].url;
    // A phone that hedges stays with the quicker server, and so would never hear a late lie.
    const lies: Promise<unknown>[] = [];
    await page.context().route("**/v1/query*", async (route) => {
      if (route.request().url().startsWith(liar)) lies.push(route.request().response());
      else await Promise.allSettled(lies);
      await route.continue();
    });
    await page.goto(link);
    await expectChecked(page);
    for (const lie of ["Answer another question", "Alter a row", "Hide a row"]) {
      await press(page, /^Make a server lie|is lying$/);
      if (lie === "Hide a row") await look(page, "demo-panel");
      await press(page, lie);
      await expect(page.getByRole("dialog")).toHaveCount(0);
      await expect(page.getByRole("alert")).toContainText(/Server 3 lied.*server \d+ proved the answer/);
      await expect(page.getByRole("heading", { name: "Flood Relief" })).toBeVisible();
      await expectChecked(page);
    }
    await look(page, "demo-lie");
    await press(page, "Server 3 is lying");
    await press(page, "Let it tell the truth");
    await expect(page.getByText("Server 3 lied")).toHaveCount(0);
    await expectChecked(page);
    await look(page, "demo-fund");

    await page.getByRole("link", { name: "Staff" }).click();
    await expect(page.getByLabel("Your charity's number")).toHaveValue("7");
    await press(page, "Make a key");
    await press(page, "have a charity authorise");
    await press(page, "Record a payment");
    await page.getByLabel("Amount").fill("42");
    await press(page, "Review");
    await press(page, "Record it");
    await expect(page.locator(".slips .tag")).toHaveText("Saved");
  } finally {
    await demo.stop();
  }
});
