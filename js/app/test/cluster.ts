// Real clusters for the tests.

import { execFileSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { freePorts, ROOT, startTroth, troth } from "../../testing/troth";
import { appFiles, host } from "./host";
import { asCsv } from "./sample";

export type OwnNetwork = Awaited<ReturnType<typeof startNetwork>>;

/** One of Openhand's files, by its name, or other statements. */
type Schema = string | { text: string };

export async function startCluster(schemas: Schema[], tables: Record<string, object[]>, options: string[] = []) {
  const dir = mkdtempSync(join(tmpdir(), "openhand-"));
  const schema = schemas.flatMap((given, n) => {
    if (typeof given === "string") return ["--schema", join(ROOT, `examples/openhand/${given}.sql`)];
    writeFileSync(join(dir, `${n}.sql`), given.text);
    return ["--schema", join(dir, `${n}.sql`)];
  });
  const load = Object.entries(tables).flatMap(([table, rows]) => {
    writeFileSync(join(dir, table), asCsv(rows));
    return ["--load", `${table}=${join(dir, table)}`];
  });
  const shape = ["--servers", "4", "--port", `${await freePorts()}`, ...options];
  const cluster = await startTroth(["cluster", "up", join(dir, "net"), ...shape, ...schema, ...load], /ready:/);
  async function stop() {
    await cluster.stop();
    rmSync(dir, { recursive: true });
  }
  return { dir, stop };
}

/** The command-line client, on the cluster in `dir`. It writes with the key of `charity`. */
export async function runSql(dir: string, statement: string, charity: number): Promise<string[]> {
  const [network, key] = [join(dir, "net/network.json"), join(dir, `net/keys/charity-${charity}.key`)];
  const options = ["--network", network, "--home", join(dir, "home"), "--key", key, "--format", "csv"];
  return (await troth("sql", ...options, "--strict", "-c", statement)).trim().split(/\r?\n/).slice(1);
}

/** A cluster and a copy of the app for one file of tests, whose rows no other test can count. */
export async function startNetwork(schemas: Schema[], tables: Record<string, object[]>) {
  const { dir, stop } = await startCluster(schemas, tables);
  const network = join(dir, "net/network.json");
  const site = await host({ ...appFiles("/app/"), "/app/network.json": readFileSync(network) });
  return {
    url: `${site.url}/app/`,
    file: network,
    sql: (statement: string, charity: number) => runSql(dir, statement, charity),
    /** Signals one of this cluster's servers, which is known by its folder. */
    signal(server: number, signal: "SIGSTOP" | "SIGCONT") {
      const lines = execFileSync("ps", ["-Aww", "-o", "pid=,args="], { encoding: "utf8", maxBuffer: 1 << 26 }).split(
        "\n",
      );
      const own = lines.find((line) => line.includes(join(dir, `net/server-${server}`)));
      if (!own) throw new Error(`server ${server} is not running`);
      const pid = Number.parseInt(own, 10);
      process.kill(pid, signal);
      // The other threads run on until the one that got the signal has had a core.
      const state = () => execFileSync("ps", ["-o", "stat=", "-p", `${pid}`], { encoding: "utf8" }).trim();
      while (signal === "SIGSTOP" && !state().startsWith("T"));
    },
    async stop() {
      site.stop();
      await stop();
    },
  };
}
