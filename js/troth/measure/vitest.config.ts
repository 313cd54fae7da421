import { defineConfig } from "vitest/config";

export default defineConfig({
  test: { include: ["measure/{page,new-clients,record-sample}.ts"], testTimeout: 600_000 },
});
