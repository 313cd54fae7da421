// One real cluster for all the tests, with a liar in front of server 0, and the app hosted apart from it:
//
//     /app/     with the honest network.json beside it      /lying/   with one that leads to the liar
//     /bare/    with none                                   /files/   network files for links to name

import { readFileSync } from "node:fs";
import { join } from "node:path";
import { troth } from "../../testing/troth";
import { startCluster } from "./cluster";
import { appFiles, host } from "./host";
import { entries, funds } from "./sample";

export default async function start() {
  const { dir, stop } = await startCluster(["schema", "solvency"], { funds, entries }, ["--liar", "0=omitting"]);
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
    await stop();
  };
}
