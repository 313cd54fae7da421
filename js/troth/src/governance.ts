// `troth/governance`: the schema and the proposals, verified, in the words that the commands use.
// The words come from crates/wasm/describe. That module is loaded on first use, and is no part of the client's download.

import init, * as describe from "../core/describe.js";
import { compile } from "./download.js";
import { TrothError } from "./error.js";
import { fromHex, toHex } from "./hex.js";
import type { Phone } from "./phone.js";
import { Sql, sql } from "./sql.js";
import type { Answer, Cancellable, Signed, Value, Warrant } from "./types.js";

export interface Table {
  name: string;
  /** Whether it is one of the network's own. */
  isSystem: boolean;
  comment: string | null;
  /** A column `isErasable` if it has the marks that `erased_at` reads. */
  columns: { name: string; type: string; nullable: boolean; isErasable: boolean; comment: string | null }[];
  primaryKey: string[];
  /** Its constraints and indexes, as `\d` lists them. */
  rules: string[];
  indexes: string[];
}

export interface Schema {
  tables: Table[];
  views: { name: string; columns: string[]; query: string }[];
}

export interface Privilege {
  write: "INSERT" | "UPDATE" | "DELETE" | "ERASE";
  /** It is `null` for every table. */
  table: string | null;
}

export interface ProposalSummary {
  id: string;
  /** The proposer's own text, which need not say what the proposal does. */
  title: string;
  member: number;
  expiresAt: Date;
  state: "open" | "enacted" | "expired" | "outdated";
  /** The state as a sentence. */
  status: string;
  /** Whether it is open, has enough approvals and fits in the capacity. */
  canBeEnacted: boolean;
  /** An approval does not count if its key has been replaced, or its member dropped. */
  approvals: { member: number; key: string; at: Date; counts: boolean }[];
}

export interface Proposal extends ProposalSummary {
  /** They are made from the changes themselves, so a proposer cannot make them say something else. */
  changes: string[];
  warnings: string[];
}

export interface Electorate {
  members: number[];
  /** How many approvals a proposal needs. */
  needed: number;
  /** One for each query. All that is given is as of the height of the first. */
  warrants: Warrant[];
}

export async function readSchema(phone: Phone, { signal }: Cancellable = {}): Promise<Schema & { warrant: Warrant }> {
  // Any answer brings the newest schema.
  const asked = phone.query(sql`SELECT key FROM troth_keys WHERE key = ${new Uint8Array(32)}`, { signal });
  const [{ warrant }] = await Promise.all([asked, load()]);
  return { ...(await parsed<Schema>(async () => describe.tables(await phone.catalogue()))), warrant };
}

/** What the column `encoded` of `troth_key_scopes` allows, by the tables' newest names. It is `null` for any write. */
export async function privilegesIn(phone: Phone, encoded: Uint8Array): Promise<Privilege[] | null> {
  await load();
  return parsed(async () => describe.privileges(encoded, await phone.catalogue()));
}

/** The open proposals, or `all` of them, with the newest first. */
export async function listProposals(
  phone: Phone,
  { all = false, signal }: Cancellable & { all?: boolean } = {},
): Promise<Electorate & { proposals: ProposalSummary[] }> {
  const { found, ...electorate } = await read(phone, undefined, all, signal);
  return { ...electorate, proposals: found.sort((a, b) => +b.expiresAt - +a.expiresAt) };
}

export async function readProposal(
  phone: Phone,
  id: string,
  { signal }: Cancellable = {},
): Promise<Electorate & { proposal: Proposal }> {
  const { found, ...electorate } = await read(phone, String(id), false, signal);
  return { ...electorate, proposal: found[0] as Proposal };
}

/** The statement that proposes `changes`. No text in them can end its quotes. */
export function proposing(title: string, changes: string): Sql {
  let tag = "$changes$";
  while (changes.includes(tag)) tag = `${tag.slice(0, -1)}_$`;
  return sql`PROPOSE ${title} AS ${sql.raw(`${tag}${changes}\n${tag}`)}`;
}

/** What a `PROPOSE` that `phone.sign` has just signed would change, so that it can be read before it is sent. */
export async function changesIn(phone: Phone, signed: Signed): Promise<string[]> {
  await load();
  return parsed(async () => describe.proposed(signed.bytes, await phone.catalogue()));
}

async function read(phone: Phone, id: string | undefined, all: boolean, signal?: AbortSignal) {
  await load();
  const [found, warrants]: [ProposalSummary[], Warrant[]] = [[], []];
  let failure: unknown;
  const keep = (error: unknown) => {
    failure = error;
    throw error;
  };
  const withDates = (name: string, value: unknown) =>
    name === "at" || name === "expiresAt" ? new Date(Number(value) * 1000) : value;
  let catalogue: string | undefined;
  /** Another query may bring a newer schema meanwhile. If none has come, the schema is that of the answer's height. */
  async function withItsCatalogue(ask: () => Promise<Answer>): Promise<Answer> {
    for (;;) {
      const [before, answer] = [toHex(await phone.catalogue()), await ask()];
      catalogue = toHex(await phone.catalogue());
      if (catalogue === before) return answer;
    }
  }
  const client = {
    catalogue: async () => catalogue,
    found: (proposal: string) => found.push(JSON.parse(proposal, withDates)),
    async select(text: string, parameters: string) {
      const values = JSON.parse(parameters).map(parameterOf);
      // A statement without parameters may have a proposer's constants, which can look like one.
      const statement = values.length ? new Sql(text.split(/\$\d+/), values) : sql.raw(text);
      const ask = () => phone.query(statement, { signal, cached: false });
      const { columns, rows, warrant } = await (catalogue ? ask() : withItsCatalogue(ask)).catch(keep);
      warrants.push(warrant);
      const spelling = rows.map((row) => columns.map(({ name }) => spelt(row[name] ?? null)));
      return JSON.stringify([spelling, Number(warrant.asOf), +warrant.time]);
    },
  };
  const electorate = await parsed<Omit<Electorate, "warrants">>(() =>
    describe.proposals(client, phone.network, id, all).catch((error) => Promise.reject(failure ?? error)),
  );
  return { ...electorate, warrants, found };
}

function parameterOf(given: string | [string, string]): Value {
  if (typeof given === "string") return given;
  return given[0] === "bytes" ? fromHex(given[1]) : BigInt(given[1]);
}

/** The tables of governance keep their times in whole seconds. */
function spelt(value: Value): null | string | [string, string] {
  if (value === null || typeof value === "string") return value;
  if (value instanceof Uint8Array) return ["bytes", toHex(value)];
  if (value instanceof Date) return ["time", `${+value / 1000}`];
  return [typeof value === "bigint" ? "integer" : "boolean", `${value}`];
}

/** The module gives JSON, and throws bare text. */
async function parsed<T>(call: () => Promise<string>): Promise<T> {
  try {
    return JSON.parse(await call());
  } catch (error) {
    throw typeof error === "string" ? new TrothError("invalid", error) : error;
  }
}

let loading: Promise<unknown> | undefined;

function load(): Promise<unknown> {
  // Bundlers recognise exactly this expression.
  const url = new URL("../core/describe_bg.wasm", import.meta.url);
  const bytes = () => process.getBuiltinModule("node:fs").readFileSync(url);
  loading ??= init({ module_or_path: url.protocol === "file:" ? bytes() : compile(url) }).catch((error) => {
    loading = undefined;
    throw new TrothError("timeout", `cannot load ${url}: ${error}`);
  });
  return loading;
}
