// Drizzle Kit's migrations, and ordinary calls of Drizzle's ORM. It prints each result.

import { execFileSync } from "node:child_process";
import { and, avg, count, desc, eq, exists, gt, ilike, inArray, isNull, lt, sql, sum } from "drizzle-orm";
import { drizzle } from "drizzle-orm/node-postgres";
import * as schema from "./schema";

const { grants, payments } = schema;
const db = drizzle({ connection: {}, schema });

const show = (name: string, result: unknown): void => console.log(`${name}: ${JSON.stringify(result)}`);
const sqlstate = (error: Error): unknown => (error.cause as { code: string }).code;
const kit = (command: string): string =>
  execFileSync("../node_modules/.bin/drizzle-kit", [command], { encoding: "utf8" });

async function migrate(): Promise<void> {
  kit("migrate");
  kit("migrate");
  show("migrations", (await db.execute(sql`select hash from drizzle.__drizzle_migrations order by created_at`)).rows);
  const tables = sql`select schemaname, tablename from pg_tables where schemaname in ('public', 'drizzle') order by 2`;
  show("tables", (await db.execute(tables)).rows);
}

async function write(): Promise<void> {
  const [wells] = await db.insert(grants).values({ title: "Wells", budget: "100.50" }).returning();
  show("defaults", [wells.status, wells.isPublic, wells.created instanceof Date]);
  const payment = (n: number) => ({
    grantId: wells.id,
    amount: n,
    paidAt: new Date(Date.UTC(2026, 2, n, 9, 30, 0, n)),
    memo: n % 2 ? `"Nº ${n}"\n\\` : undefined,
  });
  show("insert", (await db.insert(payments).values(Array.from({ length: 40 }, (_, n) => payment(n)))).rowCount);
  const added = db.insert(grants).values({ title: "Wells", budget: "2" });
  const set = { budget: sql`${grants.budget} + excluded.budget` };
  show("upsert", await added.onConflictDoUpdate({ target: grants.title, set }).returning({ budget: grants.budget }));
  show("do nothing", await db.insert(grants).values({ title: "Seeds", budget: "0" }).onConflictDoNothing().returning());
  const larger = db.update(payments).set({ amount: sql`${payments.amount} + ${100}` });
  show("update", (await larger.where(lt(payments.amount, 3))).rowCount);
  show("delete", (await db.delete(payments).where(inArray(payments.amount, [7, 8, 9999]))).rowCount);

  await db.transaction(async (tx) => {
    const [tents] = await tx.insert(grants).values({ title: "Tents", budget: "5", status: "open" }).returning();
    await tx.insert(payments).values({ ...payment(51), grantId: tents.id });
    show("own writes", await tx.$count(payments, eq(payments.grantId, tents.id)));
    show("for update", await tx.select({ n: grants.budget }).from(grants).where(eq(grants.id, wells.id)).for("update"));
    const twice = tx.transaction((inner) => inner.insert(grants).values({ title: "Wells", budget: "0" }));
    show("savepoint", await twice.catch(sqlstate));
  });
  const undone = db.transaction(
    async (tx) => {
      await tx.delete(grants);
      tx.rollback();
    },
    { isolationLevel: "serializable" },
  );
  show("rollback", await undone.catch((error: Error) => error.message));
  show(
    "foreign key",
    await db
      .insert(payments)
      .values({ ...payment(1), grantId: -1 })
      .catch(sqlstate),
  );
}

async function read(): Promise<void> {
  const totals = db
    .select({ title: grants.title, n: count(payments.id), sum: sum(payments.amount), mean: avg(payments.amount) })
    .from(grants)
    .leftJoin(payments, eq(payments.grantId, grants.id));
  show("totals", await totals.groupBy(grants.id).orderBy(grants.title));
  const own = db.select().from(payments).where(eq(payments.grantId, grants.id));
  const found = and(ilike(grants.title, "%S"), eq(grants.status, "open"), gt(grants.created, new Date(0)), exists(own));
  show("filters", await db.select({ title: grants.title }).from(grants).where(found));
  const page = db
    .select({ amount: payments.amount, at: payments.paidAt })
    .from(payments)
    .where(and(isNull(payments.memo), gt(payments.amount, sql.placeholder("least"))))
    .orderBy(desc(payments.amount))
    .limit(3)
    .offset(1)
    .prepare("page");
  show("prepared", [await page.execute({ least: 0 }), await page.execute({ least: 99 })]);

  const columns = { id: false, created: false } as const;
  const ofPayments = { columns: { id: false, grantId: false }, orderBy: payments.amount, limit: 3 } as const;
  show("findMany", await db.query.grants.findMany({ columns, orderBy: grants.title }));
  show("with many", await db.query.grants.findMany({ columns, orderBy: grants.title, with: { payments: ofPayments } }));
  const grant = { columns, with: { payments: ofPayments } };
  show("with one", await db.query.payments.findFirst({ ...ofPayments, with: { grant } }));
  await db.delete(grants).where(eq(grants.title, "Wells"));
  show("cascade", await db.$count(payments));
}

migrate()
  .then(write)
  .then(read)
  .finally(() => db.$client.end());
