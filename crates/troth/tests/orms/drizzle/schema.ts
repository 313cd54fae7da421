import { relations } from "drizzle-orm";
import * as pg from "drizzle-orm/pg-core";

export const status = pg.pgEnum("status", ["draft", "open"]);

export const grants = pg.pgTable("grants", {
  id: pg.integer().primaryKey().generatedAlwaysAsIdentity(),
  title: pg.varchar({ length: 200 }).notNull().unique(),
  budget: pg.numeric({ precision: 14, scale: 2 }).notNull(),
  status: status().notNull().default("draft"),
  isPublic: pg.boolean("is_public").notNull().default(true),
  created: pg.timestamp().notNull().defaultNow(),
});

export const payments = pg.pgTable(
  "payments",
  {
    id: pg.uuid().primaryKey().defaultRandom(),
    grantId: pg
      .integer("grant_id")
      .notNull()
      .references(() => grants.id, { onDelete: "cascade" }),
    amount: pg.integer().notNull(),
    paidAt: pg.timestamp("paid_at", { withTimezone: true }).notNull(),
    memo: pg.text(),
  },
  (table) => [pg.index("payments_by_grant").on(table.grantId, table.paidAt.desc())],
);

export const ofGrants = relations(grants, ({ many }) => ({ payments: many(payments) }));
export const ofPayments = relations(payments, ({ one }) => ({
  grant: one(grants, { fields: [payments.grantId], references: [grants.id] }),
}));
