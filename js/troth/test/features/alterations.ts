// Two tables whose columns and names keep changing, with a view of each. PostgreSQL says which changes are allowed, and what every
// client must then read and write, however long ago it last heard of the schema.

import { sql } from "troth";
import { asText, newPhone } from "./clients.js";
import type { Comparison } from "./comparison.js";
import { rowsOf } from "./postgres.js";

const TABLES = ["stock", "spare"];
const COLUMNS = ["a", "b", "c", "d"];
const IDS = 8;
/** Each type, with the next wider one. */
const WIDER: Record<string, string> = {
  smallint: "INTEGER",
  integer: "BIGINT",
  "character varying": "TEXT",
  numeric: "NUMERIC(12, 1)",
};
const TYPES = ["SMALLINT", "INTEGER", "VARCHAR(2)", "NUMERIC(3, 1)"];
/** A value in quotes suits any of those types that is wide enough. */
const VALUES = ["'1'", "'2'", "'3'", "'4'", "'5'", "'40000'", "NULL"];

const create = (table: string) =>
  `CREATE TABLE ${table} (id INTEGER PRIMARY KEY, a SMALLINT NOT NULL DEFAULT 1, b VARCHAR(2) DEFAULT '2')`;

const withTables = new WeakSet<Comparison>();

/** Makes one change, and then writes and reads through clients that may have missed it. */
export async function alterTables(comparison: Comparison) {
  const { workload: random, postgres, net } = comparison;
  const pass = (troth: string) => comparison.changeSchema(undefined, { troth, note() {} });
  if (!withTables.has(comparison)) {
    await pass(TABLES.map(create).join("; "));
    withTables.add(comparison);
  }
  const table = random.pick(TABLES);
  await comparison.write([await write(comparison, table)]);
  // The comment keeps the proposal from being empty, and so refused, if the change has nothing to do.
  const alteration = `${await change(comparison, table)}; COMMENT ON TABLE ${table} IS 'Changed'`;
  if (random.below(3) === 0) await comparison.writeAcross(await write(comparison, table), () => pass(alteration));
  else await pass(alteration);

  await comparison.write([await write(comparison, table)]);
  const transaction = [await write(comparison, table), `SELECT * FROM ${table}`];
  await comparison.write(transaction, { beforeCommit: async () => {} });
  const column = random.pick(COLUMNS);
  const queries = [`SELECT * FROM of_${table}`, `SELECT count(${column}), max(${column}) FROM ${table}`];
  await comparison.query(random.pick(queries), random.pick(["run", "save"] as const));

  const phone = await newPhone(net);
  for (const query of TABLES.map((each) => `SELECT * FROM ${each} ORDER BY id`)) {
    const rows = asText((await phone.query(sql.raw(query))).rows);
    comparison.compare(`${query} after ${alteration}`, rows, await rowsOf(postgres, query));
  }
}

/** The name and the type of each column but the key. */
async function columnsOf({ postgres }: Comparison, table: string) {
  const query = `SELECT column_name, data_type FROM information_schema.columns
    WHERE table_name = '${table}' AND column_name <> 'id' ORDER BY ordinal_position`;
  return (await rowsOf(postgres, query)).map(([name, type]) => ({ name: `${name}`, type: `${type}` }));
}

async function write(comparison: Comparison, table: string): Promise<string> {
  const { workload: random } = comparison;
  const names = (await columnsOf(comparison, table)).map(({ name }) => name);
  const [id, column, value] = [random.below(IDS), random.pick([...names, ...names, ...COLUMNS]), random.pick(VALUES)];
  return random.pick([
    `INSERT INTO ${table} (id) VALUES (${id})`,
    `INSERT INTO ${table} VALUES (${id}, ${value})`,
    `INSERT INTO ${table} (id, ${column}) VALUES (${id}, ${value})`,
    `INSERT INTO ${table} (id) VALUES (${id}) ON CONFLICT (id) DO UPDATE SET ${column} = DEFAULT RETURNING *`,
    `UPDATE ${table} SET ${column} = ${value} WHERE id % 2 = ${id % 2}`,
    `DELETE FROM ${table} WHERE id = ${id}`,
  ]);
}

async function change(comparison: Comparison, table: string): Promise<string> {
  const { workload: random } = comparison;
  const columns = await columnsOf(comparison, table);
  const free = COLUMNS.find((name) => columns.every((column) => column.name !== name));
  const [alter, constant, cascade] = [`ALTER TABLE ${table}`, `'${1 + random.below(5)}'`, random.pick(["", "CASCADE"])];
  const add = `${alter} ADD ${free ?? "a"} ${random.pick(TYPES)} ${random.pick(["", "NOT NULL"])} DEFAULT ${constant}`;
  if (columns.length < 2) return add;
  const [{ name, type }, other] = [random.pick(columns), random.pick(columns).name];
  const views = TABLES.map((each) => `of_${each}`).join(", ");
  return random.pick([
    add,
    add,
    `${alter} DROP ${name} ${cascade}`,
    `${alter} RENAME ${name} TO ${free ?? other}`,
    `${alter} RENAME ${name} TO x; ${alter} RENAME ${other} TO ${name}; ${alter} RENAME x TO ${other}`,
    "ALTER TABLE stock RENAME TO x; ALTER TABLE spare RENAME TO stock; ALTER TABLE x RENAME TO spare",
    `DROP TABLE ${table} ${cascade}; ${create(table)}`,
    // PostgreSQL refuses to widen a column that a view reads, where Troth lets the view follow.
    `DROP VIEW IF EXISTS ${views}; ${alter} ALTER ${name} TYPE ${WIDER[type] ?? type}`,
    `${alter} ALTER ${name} SET DEFAULT ${constant}`,
    `${alter} ALTER ${name} DROP DEFAULT`,
    `${alter} ALTER ${name} DROP NOT NULL`,
    `CREATE INDEX ON ${table} (${name})`,
    `CREATE VIEW of_${table} AS SELECT ${random.pick(["*", `id, ${name}`])} FROM ${table}`,
    `CREATE VIEW of_${table} AS SELECT id FROM ${table} WHERE ${name} IS NOT NULL`,
    `DROP VIEW of_${table}`,
  ]);
}
