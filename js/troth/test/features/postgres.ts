// A throwaway PostgreSQL server, and statements over its protocol, which the proxy speaks too.

import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { chownSync, existsSync, mkdtempSync, readdirSync, rmSync } from "node:fs";
import pg from "pg";
import { vi } from "vitest";

export type Rows = (string | null)[][];
/** The rows of each statement of a transaction, unless it was invalid, rejected or aborted. */
export type Result = { answers: Rows[] } | { error: string };

/** PostgreSQL refuses to run as root. */
const NOBODY = 65_534;
const DEBIAN = "/usr/lib/postgresql";
/** The classes of SQLSTATE for which a statement or a conflict is to blame. */
const ORDINARY_ERROR = /^(2[123B]|40001|42|P0004)/;

export async function startPostgres() {
  // A socket's path must be short.
  const cwd = mkdtempSync("/tmp/troth-oracle-");
  const user = process.getuid?.() === 0 ? { uid: NOBODY, gid: NOBODY } : undefined;
  if (user) chownSync(cwd, user.uid, user.gid);
  const folders = existsSync(DEBIAN) ? readdirSync(DEBIAN).map((version) => `${DEBIAN}/${version}/bin`) : [];
  const options = { cwd, ...user, env: { PATH: [process.env.PATH, ...folders].join(":") } };
  execFileSync(
    "initdb",
    "-D data -U postgres -A trust -E UTF8 --no-locale --lc-ctype=C.utf8 --no-sync".split(" "),
    options,
  );
  const args = ["-D", "data", "-k", cwd, "-p", "5432", "-c", "listen_addresses=", "-c", "fsync=off"];
  const server = spawn("postgres", args, { ...options, stdio: "ignore" });
  const ended = once(server, "exit");
  const connection = await vi.waitFor(() => open({ host: cwd, port: 5432 }), { timeout: 120_000 });
  const stop = async () => {
    await connection.end();
    server.kill("SIGQUIT");
    await ended;
    rmSync(cwd, { recursive: true });
  };
  return { connection, stop };
}

/** Values stay text. */
export async function open(config: pg.ClientConfig): Promise<pg.Client> {
  const connection = new pg.Client({ user: "postgres", types: { getTypeParser: () => String }, ...config });
  await connection.connect();
  return connection;
}

export async function rowsOf(connection: pg.Client, text: string, queryMode = "simple"): Promise<Rows> {
  const query = { text, rowMode: "array" as const, queryMode };
  return (await connection.query(query)).rows;
}

/** See `Client.run`. */
export async function runOn(
  connection: pg.Client,
  statements: string[],
  beforeCommit?: () => Promise<void>,
  queryMode?: string,
): Promise<Result> {
  const answers = [];
  try {
    if (beforeCommit) await connection.query("BEGIN");
    for (const statement of statements) answers.push(await rowsOf(connection, statement, queryMode));
    await beforeCommit?.().then(() => connection.query("COMMIT"));
    return { answers };
  } catch (error) {
    if (!(error instanceof pg.DatabaseError && ORDINARY_ERROR.test(error.code ?? ""))) throw error;
    await connection.query("ROLLBACK");
    return { error: error.message };
  }
}
