import { defineConfig } from "vitest/config";

export default defineConfig({ test: { include: ["measure/page.ts"], testTimeout: 600_000 } });
