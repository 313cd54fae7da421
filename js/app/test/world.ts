// One real cluster for all the tests, with a liar in front of server 0, and the app hosted apart from it:
//
//     /app/     with the honest network.json beside it      /lying/   with one that leads to the liar
//     /bare/    with none                                   /files/   network files for links to name

import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { freePorts, ROOT, startTroth, troth } from "../../testing/troth";
import { appFiles, host } from "./host";
import { asCsv, entries, funds } from "./sample";

export default async function start() {
  const dir = mkdtempSync(join(tmpdir(), "openhand-"));
  const schema = ["schema", "solvency"].flatMap((name) => ["--schema", join(ROOT, `examples/openhand/${name}.sql`)]);
  const load = Object.entries({ funds, entries }).flatMap(([table, rows]) => {
    writeFileSync(join(dir, table), asCsv(rows));
    return ["--load", `${table}=${join(dir, table)}`];
  });
  const shape = ["--servers", "4", "--port", `${await freePorts()}`, "--liar", "0=omitting"];
  const cluster = await startTroth(["cluster", "up", join(dir, "net"), ...shape, ...schema, ...load], /ready:/);
  await troth("cluster", "init", join(dir, "other"), "--server", "127.0.0.1:9");

  const read = (path: string) => readFileSync(join(dir, path));
  const site = await host({
    ...appFiles("/app/"),
    ...appFiles("/lying/"),
    ...appFiles("/bare/"),
    "/app/network.json": read("net/network.json"),
    "/lying/network.json": read("net/liars.json"),
    "/files/ours.json": read("net/network.json"),
    "/files/other.json": read("other/network.json"),
  });
  Object.assign(process.env, { WORLD_DIR: dir, WORLD_SITE: site.url });

  return async () => {
    site.stop();
    await cluster.stop();
    rmSync(dir, { recursive: true });
  };
}
