import { defineConfig } from "vitest/config";

export default defineConfig({
  test: { globalSetup: "test/world.ts", testTimeout: 120_000, fileParallelism: false },
});
