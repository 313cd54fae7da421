import { defineConfig } from "@playwright/test";
import { findChromium } from "../testing/chromium";

export default defineConfig({
  testDir: "test",
  workers: 2,
  forbidOnly: true,
  reporter: "list",
  timeout: 180_000,
  expect: { timeout: 30_000 },
  use: {
    viewport: { width: 1280, height: 800 },
    timezoneId: "Pacific/Pago_Pago",
    actionTimeout: 30_000,
    launchOptions: { executablePath: findChromium() },
  },
});
