// All that can happen to a network. Each run plays each of these once. scenario.ts says how they are combined.

import * as fs from "node:fs";
import { join } from "node:path";
import { setTimeout } from "node:timers/promises";
import { sql } from "troth";
import { TROTH, troth } from "../../../testing/troth.js";
import { newPhone } from "./clients.js";
import { type Server, until } from "./cluster.js";
import { countJobs, runJobs } from "./governance.js";
import { compareLines, readAllLines } from "./invariants.js";
import type { Event, Scenario } from "./scenario.js";
import { LINES } from "./traffic.js";

const anyValidator = ({ random, cluster }: Scenario) => random.pick(cluster.withRole("validator"));
const anyServer = ({ random, cluster }: Scenario) => random.pick(cluster.withRole("validator", "leaver", "mirror"));
const keyOf = async ({ folder }: Server) => (await troth("key", "show", join(folder, "key"))).trim();
const backupOf = ({ cluster }: Scenario) => join(cluster.dir, "backup");
const isUpgraded = ({ cluster }: Scenario) => cluster.servers.every(({ program }) => program === TROTH);

/** Runs `work` during an interlude. */
async function beside(scenario: Scenario, work: Promise<unknown>) {
  for (const result of await Promise.allSettled([work, scenario.interlude()])) {
    if (result.status === "rejected") throw result.reason;
  }
}

/** Takes or updates the backup, which must hold every write that was confirmed before. */
async function takeBackup(scenario: Scenario) {
  const { cluster, comparison, traffic } = scenario;
  const confirmed = Math.max(...traffic.confirmed.map(({ height }) => Number(height)));
  await beside(scenario, troth("backup", "take", backupOf(scenario), ...cluster.networkOption));
  const query = ["--format", "json", "-c", "SELECT id, n FROM lines WHERE n > 0 ORDER BY id"];
  const { height, rows } = JSON.parse(
    await troth("disk", "read", backupOf(scenario), ...cluster.networkOption, ...query),
  );
  comparison.compare(`the backup at height ${height} has the write at ${confirmed}`, height >= confirmed, true);
  await compareLines(scenario, "the backup", BigInt(height), rows);
}

const changeOfCommittee: Event = {
  name: "change of committee",
  async play(scenario) {
    const { cluster, random } = scenario;
    const [adds, drops] = random.pick([
      [true, true],
      cluster.withRole("validator").length > 4 ? [false, true] : [true, false],
    ]);
    const newcomer = adds ? await cluster.newCandidate() : undefined;
    newcomer?.start();
    await scenario.interlude();
    // The leaver may be the one that is down.
    const leaver = drops ? anyValidator(scenario) : undefined;
    const changes = [
      newcomer && `ADD SERVER '${await keyOf(newcomer)}'`,
      leaver && `DROP SERVER '${await keyOf(leaver)}'`,
    ];
    scenario.note(`${newcomer ?? "nobody"} joins, and ${leaver ?? "nobody"} leaves`);
    await scenario.pass(changes.filter(Boolean).join("; "));
    if (newcomer) newcomer.role = "validator";
    if (leaver) leaver.role = "leaver";
    await scenario.interlude();
  },
};

export const EVENTS: Event[] = [
  { name: "crash", isFault: true, play: (scenario) => scenario.restart(anyServer(scenario)) },
  {
    name: "reboot",
    isFault: true,
    play(scenario) {
      const server = anyValidator(scenario);
      return scenario.restart(server, () => server.loseMemory());
    },
  },
  {
    name: "pause",
    isFault: true,
    async play(scenario) {
      const server = anyServer(scenario);
      await scenario.cluster.settle();
      await scenario.outage(async () => {
        scenario.note(`${server} is paused`);
        server.pause(true);
        await scenario.interlude();
        server.pause(false);
      });
    },
  },
  {
    name: "crash of all",
    isFault: true,
    play: (scenario) =>
      scenario.outage(async () => {
        // It does not wait for the servers to settle, so it may strike at the very boundary of an epoch.
        const servers = scenario.cluster.withRole("validator", "leaver", "mirror");
        const isPowerCut = scenario.random.below(2) === 0;
        scenario.note(isPowerCut ? "the power is cut" : "all are killed");
        await Promise.all(servers.map((server) => server.stop()));
        for (const server of servers) {
          if (isPowerCut) server.loseMemory();
          await setTimeout(scenario.random.below(300));
          server.start();
        }
      }),
  },
  {
    name: "state sync",
    isFault: true,
    play(scenario) {
      const server = anyValidator(scenario);
      return scenario.restart(server, async () => {
        server.loseData();
        if (scenario.random.below(2) === 0) return;
        scenario.note("its first state sync is cut short");
        server.start();
        await setTimeout(scenario.random.below(1500));
        await server.stop();
      });
    },
  },
  {
    name: "repair",
    isFault: true,
    play(scenario) {
      const server = anyServer(scenario);
      const first = 1000 + scenario.random.below(LINES - 2000);
      let saidBefore = 0;
      function damage() {
        saidBefore = server.said().length;
        const file = join(server.folder, "data/state/segments");
        const bytes = fs.readFileSync(file);
        // The rows are compressed, but the first word of some of these is still there to be found.
        for (let id = first; id < first + 50; id++) {
          for (let at = bytes.indexOf(`${id}-`); at >= 0; at = bytes.indexOf(`${id}-`, at)) bytes.write("!", at);
        }
        fs.writeFileSync(file, bytes, { flag: "r+" });
      }
      return scenario.restart(server, damage, async () => {
        await readAllLines(scenario, await scenario.phoneOf(server));
        const hasNoticed = /repaired the state|installed the snapshot/.test(server.said().slice(saidBefore));
        scenario.comparison.compare(`${server} has replaced its damaged rows`, hasNoticed, true);
      });
    },
  },
  {
    name: "backup and update",
    async play(scenario) {
      await takeBackup(scenario);
      await scenario.interlude();
      await takeBackup(scenario);
    },
  },
  {
    name: "restore",
    isFault: true,
    isPossible: ({ played }) => played.includes("backup and update"),
    play(scenario) {
      const server = anyValidator(scenario);
      return scenario.restart(server, () => {
        server.loseData();
        // Today's program has written the backup.
        server.program = TROTH;
        return server.run("backup", "restore", backupOf(scenario), server.folder);
      });
    },
  },
  {
    name: "new mirror",
    async play(scenario) {
      const mirror = scenario.cluster.newMirror();
      if (scenario.played.includes("backup and update")) {
        scenario.note(`${mirror} starts from the backup`);
        fs.cpSync(join(backupOf(scenario), "state"), join(mirror.folder, "data/state"), { recursive: true });
      }
      mirror.start();
      await scenario.interlude();
    },
  },
  {
    name: "index job",
    async play(scenario) {
      const key = scenario.random.pick(["(n)", "(n, words)", "(words) INCLUDE (n)", "(n) WHERE n > 0"]);
      await scenario.pass(`CREATE INDEX ON lines ${key}`);
      await scenario.interlude();
      const phone = await scenario.proposer();
      await beside(scenario, runJobs(scenario.cluster.net, phone));
      scenario.comparison.compare("pending jobs", await countJobs(phone, "pending"), 0);
    },
  },
  { name: "change of schema", play: async (scenario) => scenario.comparison.changeSchema(await scenario.proposer()) },
  changeOfCommittee,
  changeOfCommittee,
  {
    name: "rolling upgrade",
    isFault: true,
    isPossible: (scenario) => !isUpgraded(scenario),
    async play(scenario) {
      for (const server of scenario.cluster.servers.filter(({ program }) => program !== TROTH)) {
        await scenario.restart(server, () => Object.assign(server, { program: TROTH }));
        await scenario.interlude();
      }
    },
  },
  {
    name: "vote for new rules",
    isPossible: (scenario) => !scenario.comparison.workload.hasNewestRules && isUpgraded(scenario),
    async play(scenario) {
      const phone = await scenario.proposer();
      const newer = sql`SELECT max(rules) AS rules FROM troth_servers WHERE rules > (SELECT max(rules) FROM troth_epochs)`;
      const rules = await until(async () => {
        const [row] = (await phone.query<{ rules: bigint | null }>(newer)).rows;
        if (!row?.rules) throw new Error("no server has announced newer rules");
        return row.rules;
      });
      await scenario.pass(`SET RULES ${rules}`);
      scenario.comparison.workload.hasNewestRules = true;
      await scenario.interlude();
    },
  },
  {
    name: "long answer",
    async play(scenario) {
      await scenario.cluster.settle();
      await readAllLines(scenario, await newPhone(scenario.cluster.net), () => scenario.interlude());
    },
  },
  {
    name: "open transaction",
    play: (scenario) =>
      scenario.comparison.writeAcross(scenario.comparison.workload.insert(), () => scenario.interlude()),
  },
];
