import { defineConfig, devices } from "@playwright/test";
import { findChromium } from "../testing/chromium";

export default defineConfig({
  testDir: "test",
  globalSetup: "./test/world.ts",
  fullyParallel: true,
  workers: 2,
  forbidOnly: true,
  reporter: "list",
  timeout: 180_000,
  expect: { timeout: 30_000 },
  use: {
    ...devices["Pixel 7"],
    viewport: { width: 360, height: 740 },
    deviceScaleFactor: 2,
    // A day behind UTC for most of the day, so that a local date or month would show.
    timezoneId: "Pacific/Pago_Pago",
    actionTimeout: 30_000,
    launchOptions: { executablePath: findChromium() },
  },
});
