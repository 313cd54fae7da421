// Random statements and changes of the schema. All tables draw their columns from one short list, so a new column often
// has a name that a view or a query already uses for another. Values are few, so rows often conflict.

import { computedWrite } from "./computed-writes.js";
import { Random } from "./random.js";

/** Troth lets a label pass for text in LIKE, and this has PostgreSQL do the same. */
export const LIKE_ON_LABELS = `
  CREATE FUNCTION is_like(flow, text) RETURNS boolean RETURN $1::text LIKE $2;
  CREATE OPERATOR ~~ (LEFTARG = flow, RIGHTARG = text, FUNCTION = is_like);`;

export const VIEWS = ["whole", "natural_pairs", "by_region", "covered", "stacked"];
const TYPES = {
  region: "TEXT",
  donor: "TEXT",
  kind: "flow",
  fund: "BIGINT",
  budget: "BIGINT",
  amount: "BIGINT",
} as const;
type Column = keyof typeof TYPES;
const COLUMNS = Object.keys(TYPES) as Column[];
/** Writes add to these, so they are in no UNIQUE: PostgreSQL would check that after each row, and not at the end. */
const AMOUNTS: Column[] = ["budget", "amount"];
const TEXT_COLUMNS = [
  ["funds", "region"],
  ["gifts", "donor"],
] as const;
/** The last is the kelvin sign, whose lower case is `k`. */
const TEXTS = ["a", "b", "c", "k", "é", "É", "жук", "ЖУК", "σ", "ς", "\u212a"];
const IDS = 16;
const TABLES_MAX = 4;

export interface Change {
  troth: string;
  /** What has the same effect in PostgreSQL, if that is another text. */
  postgres?: string;
  /** Call it if the change has taken effect. */
  note(): void;
}

export class Workload extends Random {
  readonly tables = new Map<string, Column[]>([
    ["funds", ["region", "budget"]],
    ["gifts", ["donor", "kind", "fund", "amount"]],
  ]);
  /** It is false while the network still runs the rules of the last release. */
  hasNewestRules = true;
  readonly #labels = ["gift", "payment"];
  /** The changes that drop a constraint or an index. */
  readonly #drops = new Set<Change>();
  #names = 0;

  constructor(seed: number) {
    super(seed);
    this.#mayDrop("ALTER TABLE funds DROP CONSTRAINT one_region");
    this.#mayDrop("ALTER TABLE gifts DROP CONSTRAINT one_donor");
  }

  query(): string {
    const [table, other] = [this.#table(), this.#table()];
    const column = this.#column(table);
    return this.pick([
      `SELECT * FROM ${this.pick(VIEWS)}`,
      `SELECT * FROM ${this.pick(VIEWS)}`,
      this.filter(),
      `SELECT ${column}, count(*) FROM ${table} GROUP BY 1`,
      `SELECT ${column}, sum(id) FROM ${table} WHERE ${column} IS NOT NULL GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 2`,
      this.#queryIgnoringCase(),
      `SELECT ${this.#percentile(table)}, ${this.#percentile(table)} AS other FROM ${table}`,
      `SELECT ${column}, count(*), ${this.#percentile(table)} FROM ${table} GROUP BY 1`,
      `SELECT id, ${column}::text FROM ${table} ORDER BY 2, 1 LIMIT 4`,
      `SELECT json_agg(json_build_array(id, ${column}) ORDER BY id)::text FROM ${table}`,
      `SELECT * FROM ${table} a NATURAL JOIN ${other} b`,
      `SELECT a.id, ${column} FROM ${table} a JOIN ${other} b ON a.id = b.id`,
      `SELECT id FROM ${table} a WHERE EXISTS (SELECT 1 FROM ${other} WHERE ${this.#condition(table)})`,
      `SELECT id, (SELECT id FROM gifts WHERE gifts.fund = a.id ORDER BY id LIMIT 1) AS first FROM ${table} a`,
    ]);
  }

  /** Its fractions give floats that both databases write alike. */
  #percentile(table: string): string {
    const numbers = (this.tables.get(table) ?? []).filter((column) => TYPES[column] === "BIGINT");
    const call = `percentile_${this.pick(["cont", "disc"])}(${this.pick([0, 0.25, 0.5, 0.5, 0.75, 1])})`;
    const filter = this.pick(["", "", ` FILTER (WHERE ${this.#condition(table)})`]);
    return `${call} WITHIN GROUP (ORDER BY ${this.pick(["id", ...numbers, ...numbers])} ${this.pick(["", "DESC"])})${filter}`;
  }

  #queryIgnoringCase(): string {
    const [table, column] = this.pick(TEXT_COLUMNS);
    const text = this.pick(TEXTS);
    const condition = this.pick([
      `${column} ILIKE '${text}%'`,
      `${column} NOT ILIKE '%${text}'`,
      `${column} ~* '^${text}$'`,
      `lower(${column}) = lower('${text}')`,
      `upper(${column}) = upper('${text}')`,
    ]);
    return `SELECT id, lower(${column}), upper(${column}) FROM ${table} WHERE ${condition}`;
  }

  /** A query of one table or view. `from` is what stands for that relation, such as an earlier state of it. */
  queryOfOne(): { relation: string; text(from: string): string } {
    const table = this.#table();
    const [column, condition] = [this.#column(table), this.#condition(table)];
    return this.pick([
      { relation: this.pick(VIEWS), text: (from) => `SELECT * FROM ${from} r` },
      { relation: table, text: (from) => `SELECT * FROM ${from} r WHERE ${condition}` },
      { relation: table, text: (from) => `SELECT ${column}, count(*) FROM ${from} r GROUP BY 1` },
    ]);
  }

  /** A query that can be watched. */
  filter(): string {
    const table = this.#table();
    return `SELECT * FROM ${table} WHERE ${this.#condition(table)}`;
  }

  write(): string {
    const table = this.#table();
    if (this.hasNewestRules && this.below(5) === 0) return computedWrite(this, table, this.#condition(table));
    const column = this.#column(table);
    const value = AMOUNTS.includes(column) ? `${table}.${column} + 1` : this.#value(column);
    const insert = this.insert(table);
    const target = this.pick(["id", "id", this.#column(table)]);
    const write = this.pick([
      insert,
      `${insert} ON CONFLICT DO NOTHING`,
      `${insert} ON CONFLICT DO NOTHING`,
      `${insert} ON CONFLICT (${target}) DO NOTHING`,
      `${insert} ON CONFLICT (${target}) DO UPDATE SET ${column} = ${this.pick([value, `excluded.${column}`])}`,
      `UPDATE ${table} SET ${column} = ${value} WHERE ${this.#condition(table)}`,
      `DELETE FROM ${table} WHERE ${this.#condition(table)}`,
    ]);
    return write + this.pick(["", "", " RETURNING *", ` RETURNING id, ${column}::text`]);
  }

  /** A write that changes rows, unless a constraint forbids it. */
  certainWrite(): string {
    const [table, column] = this.pick([
      ["funds", "budget"],
      ["gifts", "amount"],
    ]);
    const upsert = `ON CONFLICT (id) DO UPDATE SET ${column} = ${table}.${column} + 1`;
    return `INSERT INTO ${table} (id, ${column}) VALUES (${this.below(IDS)}, ${this.below(6)}) ${upsert}`;
  }

  change(): Change {
    const [table, name] = [this.#table(), `n${this.#names++}`];
    const columns = this.tables.get(table) ?? [];
    const missing = COLUMNS.filter((column) => !columns.includes(column));
    const kind = this.below(12);
    if (kind < 4 && this.#drops.size > 0) return this.pick([...this.#drops]);
    if (kind < 6 && missing.length > 0) {
      const column = this.pick(missing);
      return { troth: `ALTER TABLE ${table} ADD ${column} ${TYPES[column]}`, note: () => columns.push(column) };
    }
    if (kind === 6) return this.newLabel(name);
    if (kind === 7 && this.tables.size < TABLES_MAX) {
      const troth = `CREATE TABLE ${name} (id BIGINT PRIMARY KEY, charity BIGINT NOT NULL DEFAULT 1, fund BIGINT)`;
      return { troth, note: () => this.tables.set(name, ["fund"]) };
    }
    return this.#indexOrConstraint(table, name);
  }

  newLabel(name = `n${this.#names++}`): Change {
    const label = `${this.pick(["gift", "loan"])}_${name}`;
    return { troth: `ALTER TYPE flow ADD VALUE '${label}'`, note: () => this.#labels.push(label) };
  }

  /** A write that gives the newest label to a row of the subscribers' table. */
  useNewestLabel(): string {
    return `UPDATE gifts SET kind = '${this.#labels.at(-1)}' WHERE id % 2 = ${this.below(2)}`;
  }

  #indexOrConstraint(table: string, name: string): Change {
    const keys = (this.tables.get(table) ?? []).filter((column) => !AMOUNTS.includes(column));
    const column = this.pick(keys);
    const key = [...new Set([column, this.pick(keys)])].join(", ");
    const add = `ALTER TABLE ${table} ADD CONSTRAINT ${name}`;
    const drop = (constraint = name) => `ALTER TABLE ${table} DROP CONSTRAINT ${constraint}`;
    const undoneBy = (undo: string, troth: string, postgres = troth, undoInPostgres = undo): Change => {
      return { troth, postgres, note: () => this.#mayDrop(undo, undoInPostgres) };
    };
    const triggered = (body: string) =>
      `CREATE FUNCTION ${name}() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN ${body}; RETURN NULL; END $$`;
    const dropTrigger = `DROP FUNCTION ${name} CASCADE`;
    const areFew = `ASSERT NOT EXISTS (SELECT 1 FROM ${table} GROUP BY ${column} HAVING count(*) > 5)`;
    const notNull = `${table}_${column}_not_null`;
    const folded = `${this.pick(["lower", "upper"])}(${column})`;
    const ignoringCase = [
      undoneBy(`DROP INDEX ${name}`, `CREATE UNIQUE INDEX ${name} ON ${table} (${folded})`),
      undoneBy(drop(), `${add} CHECK (${column} !~* '^${this.pick(TEXTS)}' OR id < 12)`),
    ];
    const hasKey = `${key.replaceAll(",", " IS NOT NULL AND")} IS NOT NULL`;
    const view = `VIEW ${name} AS SELECT ${key}, count(*), sum(id) FROM ${table} WHERE ${hasKey} GROUP BY ${key}`;
    const materialized = undoneBy(
      `DROP MATERIALIZED VIEW ${name}`,
      `CREATE MATERIALIZED ${view}`,
      `CREATE ${view}`,
      `DROP VIEW ${name}`,
    );
    return this.pick([
      ...(this.hasNewestRules ? [materialized, materialized] : []),
      ...(this.hasNewestRules && TYPES[column] === "TEXT" ? ignoringCase : []),
      undoneBy(`DROP INDEX ${name}`, `CREATE INDEX ${name} ON ${table} (${key})`),
      undoneBy(`DROP INDEX ${name}`, `CREATE INDEX ${name} ON ${table} (${key}) WHERE ${column} IS NOT NULL`),
      undoneBy(`DROP INDEX ${name}`, `CREATE UNIQUE INDEX ${name} ON ${table} (${key})`),
      undoneBy(drop(), `${add} UNIQUE (${key})`),
      undoneBy(drop(), `${add} CHECK (${column} <> ${this.#value(column)} OR id < 12)`),
      undoneBy(drop(), `${add} FOREIGN KEY (fund) REFERENCES ${this.#table()}`),
      ...(this.hasNewestRules
        ? [undoneBy(drop(), `${add} FOREIGN KEY (fund) REFERENCES ${this.#table()} DEFERRABLE INITIALLY DEFERRED`)]
        : []),
      undoneBy(drop(), `${add} OWNED BY (charity)`, `${add} CHECK (charity = 1)`),
      undoneBy(
        drop(notNull),
        `ALTER TABLE ${table} ALTER ${column} SET NOT NULL`,
        `ALTER TABLE ${table} ADD CONSTRAINT ${notNull} CHECK (${column} IS NOT NULL)`,
      ),
      undoneBy(
        drop(),
        `${add} FOR EACH (${column}) CHECK (count(*) <= 5)`,
        `DO $$ BEGIN ${areFew}; END $$; ${triggered(areFew)}; CREATE CONSTRAINT TRIGGER ${name}
          AFTER INSERT OR UPDATE ON ${table} INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION ${name}()`,
        dropTrigger,
      ),
      undoneBy(
        drop(`${table}_no_delete`),
        `REVOKE DELETE ON ${table} FROM PUBLIC`,
        `${triggered("ASSERT false")};
          CREATE OR REPLACE TRIGGER no_delete AFTER DELETE ON ${table} FOR EACH STATEMENT EXECUTE FUNCTION ${name}()`,
        `DROP TRIGGER no_delete ON ${table}`,
      ),
    ]);
  }

  #mayDrop(troth: string, postgres = troth) {
    const change: Change = { troth, postgres, note: () => this.#drops.delete(change) };
    this.#drops.add(change);
  }

  insert(table = this.#table()): string {
    // A statement that leaves out the newest columns is valid for a client that has not heard of them.
    const all = this.tables.get(table) ?? [];
    const columns = all.slice(0, this.pick([all.length, 1 + this.below(all.length)]));
    const row = () => `(${[this.below(IDS), ...columns.map((column) => this.#value(column))].join(", ")})`;
    const rows = Array.from({ length: 1 + this.below(3) }, row);
    return `INSERT INTO ${table} (id, ${columns.join(", ")}) VALUES ${rows.join(", ")}`;
  }

  #condition(table: string): string {
    const column = this.#column(table);
    if (column === "kind" && this.below(2) === 0) return "kind LIKE 'gift%'";
    const value = this.#value(column);
    return this.pick([`${column} = ${value}`, `${column} > ${value}`, `${column} IS NULL`, `id = ${this.below(IDS)}`]);
  }

  #table(): string {
    return this.pick(["funds", "gifts", ...this.tables.keys()]);
  }

  /** Now and then it is one that the table lacks. */
  #column(table: string): Column {
    return this.pick(this.below(20) === 0 ? COLUMNS : (this.tables.get(table) ?? []));
  }

  #value(column: Column): string {
    if (this.below(12) === 0) return "NULL";
    if (TYPES[column] === "BIGINT") return `${this.below(6)}`;
    return `'${this.pick(column === "kind" ? this.#labels : TEXTS)}'`;
  }
}
