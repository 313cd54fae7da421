// The command, the proxy and the package behind one interface. A new client knows only the schema of the founding.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { connect, importKey, memoryStorage, type Options, type Outcome, sql, TrothError } from "troth";
import { run, startTroth, TROTH } from "../../../testing/troth.js";
import { open, type Result, type Rows, runOn } from "./postgres.js";

export interface Difference {
  added: Rows;
  removed: Rows;
}

export interface Subscriber {
  next(): Promise<Difference>;
  close(): unknown;
}

export interface Client {
  /** With `beforeCommit`, the statements are a transaction. Without it there is one, which commits by itself. */
  run(statements: string[], beforeCommit?: () => Promise<void>): Promise<Result>;
  save?(query: string, file: string): Promise<unknown>;
  watch?(query: string): Promise<Subscriber>;
  close?(): Promise<unknown>;
}

/** Each takes the network's folder. */
export const FRONT_ENDS: Record<string, (net: string) => Promise<Client>> = {
  command,
  proxy: (net) => proxy(net, "simple"),
  "extended-proxy": (net) => proxy(net, "extended"),
  package: fromPackage,
};

export const asText = (rows: object[]): Rows =>
  rows.map((row) => Object.values(row).map((value) => (value === null ? null : String(value))));

export const newPhone = (net: string, options: Options = {}) =>
  connect(readFileSync(join(net, "network.json"), "utf8"), { storage: memoryStorage(), timeoutMs: 55_000, ...options });

export const keyOf = (net: string, member: number) =>
  importKey(readFileSync(join(net, `keys/charity-${member}.key`), "utf8"));

/** The command's options for a new home. */
export function newHome(net: string) {
  const reading = ["--network", join(net, "network.json"), "--home", mkdtempSync(`${net}-home-`), "--timeout", "55"];
  return { reading, writing: [...reading, "--key", join(net, "keys/charity-1.key")] };
}

/** Keeps a decimal as it is written, since `JSON.parse` would read 3.0 as 3. */
export const parseExactly = (json: string) =>
  JSON.parse(
    json.replace(/"(?:[^"\\]|\\.)*"|(-?\d+\.[\de+-]+)/g, (token, decimal) => (decimal ? `"${token}"` : token)),
  );

/** Runs the command, whose lines of JSON `next` returns. */
function converse(program: string, args: string[]) {
  const child = spawn(program, [...args, "--format", "json"]);
  const ended = once(child, "close");
  const lines = createInterface(child.stdout)[Symbol.asyncIterator]();
  const next = async () => parseExactly((await lines.next()).value ?? "null");
  return { child, ended, next };
}

export async function command(net: string, program = TROTH): Promise<Client> {
  const { reading, writing } = newHome(net);
  return {
    async run(statements, beforeCommit) {
      const { child, ended, next } = converse(program, ["sql", ...writing]);
      const say = (statement: string) => {
        child.stdin.write(`${statement};\n`);
        return next();
      };
      const lines = [];
      if (beforeCommit) await say("BEGIN");
      for (const statement of statements) {
        const line = await say(statement);
        lines.push(line.status === "committed" && statement.includes("RETURNING") ? await next() : line);
      }
      const answers = lines.map((line) => asText(line.rows ?? []));
      if (beforeCommit) lines.push(await beforeCommit().then(() => say("COMMIT")));
      child.stdin.end();
      await ended;
      const failure = lines.find((line) => !["ok", "verified", "committed"].includes(line.status));
      if (!failure) return { answers };
      if (["invalid", "refused", "rejected", "aborted"].includes(failure.status)) return { error: failure.reason };
      throw new Error(JSON.stringify(failure));
    },
    save: (query, file) => run(program, ["sql", ...reading, "--save", file, "-c", query]),
    async watch(query) {
      const { child, ended, next } = converse(program, ["watch", ...reading, "-c", query]);
      await new Promise((resolve, reject) => {
        createInterface(child.stderr).on("line", (line) => line.includes("Watching") && resolve(line));
        ended.then(() => reject(new Error(`troth watch has refused ${query}`)));
      });
      return { next: () => next().then(difference), close: () => child.kill() && ended };
    },
  };
}

export async function proxy(net: string, queryMode: string): Promise<Client> {
  const { output, stop } = await startTroth(
    ["proxy", ...newHome(net).writing, "--listen", "127.0.0.1:0"],
    /ready:.*\n/,
  );
  const { hostname, port, password } = new URL(/postgresql:\S+/.exec(output)?.[0] ?? "");
  const connection = await open({ host: hostname, port: Number(port), password });
  return {
    run: (statements, beforeCommit) => runOn(connection, statements, beforeCommit, queryMode),
    close: () => connection.end().then(async () => stop()),
  };
}

/** The package throws where PostgreSQL gives an error. */
export function asRefusal(error: unknown): Result {
  if (error instanceof TrothError && ["invalid", "rejected"].includes(error.kind)) return { error: error.message };
  throw error;
}

export async function fromPackage(net: string): Promise<Client> {
  const [phone, key] = await Promise.all([newPhone(net), keyOf(net, 1)]);
  const failure = (outcome: Outcome) => {
    if (outcome.status === "aborted" || outcome.status === "rejected") return { error: outcome.reason };
    throw new Error(`the write's outcome is ${outcome.status}`);
  };
  async function runAlone(text: string): Promise<Result> {
    if (text.startsWith("SELECT")) return { answers: [asText((await phone.query(sql.raw(text))).rows)] };
    const outcome = await phone.write(key, sql.raw(text));
    if (outcome.status !== "committed") return failure(outcome);
    const rows = text.includes("RETURNING") ? (await phone.returned(outcome.id, sql.raw(text))).rows : [];
    return { answers: [asText(rows)] };
  }
  async function transact(statements: string[], beforeCommit: () => Promise<void>): Promise<Result> {
    const answers: Rows[] = [];
    const { outcome } = await phone.transact(
      key,
      async (transaction) => {
        for (const text of statements) answers.push(asText(await transaction.run(sql.raw(text))));
        await beforeCommit();
      },
      { tries: 1 },
    );
    return outcome.status === "committed" ? { answers } : failure(outcome);
  }
  return {
    run: (statements, beforeCommit) =>
      (beforeCommit ? transact(statements, beforeCommit) : runAlone(statements.join())).catch(asRefusal),
    async save(query, file) {
      writeFileSync(file, (await phone.query(sql.raw(query), { keepProof: true })).proof ?? "");
    },
    async watch(query) {
      const stop = new AbortController();
      const changes = await phone.watch(sql.raw(query), { signal: stop.signal });
      return { next: async () => difference((await changes.next()).value), close: () => stop.abort() };
    },
  };
}

function difference({ added, removed }: { added: object[]; removed: object[] }): Difference {
  return { added: asText(added), removed: asText(removed) };
}
