import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";
import { defineConfig, devices } from "@playwright/test";

const onPath = (name: string) => (process.env.PATH ?? "").split(delimiter).map((folder) => join(folder, name));
const chromium =
  process.env.CHROMIUM ?? ["chromium", "chromium-browser", "google-chrome"].flatMap(onPath).find(existsSync);
if (!chromium) throw new Error("the tests need Chromium: put it on PATH, or name it in CHROMIUM");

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
    launchOptions: { executablePath: chromium },
  },
});
