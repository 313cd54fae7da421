import { defineConfig } from "drizzle-kit";

// An address with no parts leaves them to PGHOST and the like.
export default defineConfig({ dialect: "postgresql", schema: "./schema.ts", dbCredentials: { url: "postgresql://" } });
