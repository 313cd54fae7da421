// All that can happen to a network. Each run plays each entry of EVENTS once. scenario.ts says how they are combined.

import * as fs from "node:fs";
import { join } from "node:path";
import { setTimeout } from "node:timers/promises";
import { sql } from "troth";
import { TROTH, troth } from "../../../testing/troth.js";
import { newPhone } from "./clients.js";
import { type Server, until } from "./cluster.js";
import { runJobs } from "./governance.js";
import { HALT } from "./halt.js";
import { readAllLines } from "./invariants.js";
import type { Event, Scenario } from "./scenario.js";
import { assertViewIsUsed, VIEWS_OF_LINES } from "./views.js";

const BLOCK_BYTES = 4096;
const DAMAGED_ONE_IN = 11;
const NOTICE_SECONDS = 12;

const anyValidator = ({ random, cluster }: Scenario) => random.pick(cluster.withRole("validator"));
const anyServer = ({ random, cluster }: Scenario) => random.pick(cluster.withRole("validator", "leaver", "mirror"));
const keyOf = async ({ folder }: Server) => (await troth("key", "show", join(folder, "key"))).trim();

/** Runs `work` during an interlude. */
async function beside(scenario: Scenario, work: Promise<unknown>) {
  for (const result of await Promise.allSettled([work, scenario.interlude()])) {
    if (result.status === "rejected") throw result.reason;
  }
}

/** Changes a byte in some of the blocks that hold rows of `lines`. They are compressed, but some words still show. */
function damageLines({ folder }: Server, offset: number) {
  const file = join(folder, "data/state/segments");
  const bytes = fs.readFileSync(file);
  const words = [...bytes.toString("latin1").matchAll(/\d{3}-/g)];
  const oneInEachBlock = [...new Map(words.map(({ index }) => [Math.floor(index / BLOCK_BYTES), index])).values()];
  for (const at of oneInEachBlock.filter((_, n) => n % DAMAGED_ONE_IN === offset)) bytes.write("!", at);
  fs.writeFileSync(file, bytes, { flag: "r+" });
}

async function newestEpoch(scenario: Scenario) {
  const phone = await scenario.proposer();
  const newest = sql`SELECT number, first_height FROM troth_epochs ORDER BY number DESC LIMIT 1`;
  const [epoch] = (await phone.query<{ number: bigint; first_height: bigint }>(newest)).rows;
  if (!epoch) throw new Error("there is no epoch");
  return epoch;
}

/** Lets other things happen while a change waits for its notice, and checks that the publisher's file has not outlived it. */
async function waitOutNotice(scenario: Scenario, ending: bigint) {
  const { checked } = scenario.cluster.publisher.published();
  await scenario.interlude();
  const endedAt = await until(async () => {
    const { number, first_height } = await newestEpoch(scenario);
    const last = sql`SELECT time_ms FROM troth_headers WHERE height = ${first_height - 1n}`;
    const [header] = (await (await scenario.proposer()).query<{ time_ms: bigint }>(last)).rows;
    if (number === ending || !header) throw new Error("the change has not been made");
    return Number(header.time_ms);
  });
  scenario.comparison.compare("the epoch has outlasted its file's date", endedAt >= (checked?.until_ms ?? 0), true);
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
    const { number } = await newestEpoch(scenario);
    await scenario.pass(changes.filter(Boolean).join("; "));
    if (leaver) leaver.role = "leaver";
    if (cluster.hasNotice) await waitOutNotice(scenario, number);
    if (newcomer) newcomer.role = "validator";
    await scenario.interlude();
  },
};

const indexJob: Event = {
  name: "index job",
  async play(scenario) {
    const key = scenario.random.pick(["(n)", "(n, words)", "(words) INCLUDE (n)", "(n) WHERE n > 0"]);
    await scenario.pass(`CREATE INDEX ON lines ${key}`);
    await scenario.interlude();
    await beside(scenario, runJobs(scenario.cluster.net, await scenario.proposer()));
  },
};

const viewJob: Event = {
  name: "view job",
  isPossible: ({ comparison }) => comparison.workload.hasNewestRules,
  async play(scenario) {
    await scenario.pass(VIEWS_OF_LINES);
    await scenario.interlude();
    await beside(scenario, runJobs(scenario.cluster.net, await scenario.proposer()));
    await assertViewIsUsed(scenario);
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
  HALT,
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
      const offset = scenario.random.below(DAMAGED_ONE_IN);
      let saidBefore = 0;
      function damage() {
        saidBefore = server.said().length;
        damageLines(server, offset);
      }
      return scenario.restart(server, damage, async () => {
        await readAllLines(scenario, await scenario.phoneOf(server));
        const hasNoticed = /repaired the state|installed the snapshot/.test(server.said().slice(saidBefore));
        scenario.comparison.compare(`${server} has replaced its damaged rows`, hasNoticed, true);
      });
    },
  },
  { name: "backup", play: (scenario) => beside(scenario, scenario.backup.update()) },
  {
    name: "restore",
    isFault: true,
    isPossible: ({ played }) => played.includes("backup"),
    play(scenario) {
      const server = anyValidator(scenario);
      return scenario.restart(server, () => {
        server.loseData();
        // Today's program has written the backup.
        server.program = TROTH;
        return server.run("backup", "restore", scenario.backup.folder, server.folder);
      });
    },
  },
  {
    name: "new mirror",
    async play(scenario) {
      const mirror = scenario.cluster.newMirror();
      if (scenario.played.includes("backup")) {
        scenario.note(`${mirror} starts from the backup`);
        fs.cpSync(join(scenario.backup.folder, "state"), join(mirror.folder, "data/state"), { recursive: true });
      }
      mirror.start();
      await scenario.interlude();
    },
  },
  indexJob,
  viewJob,
  indexJob,
  { name: "change of schema", play: async (scenario) => scenario.comparison.changeSchema(await scenario.proposer()) },
  {
    name: "new label",
    async play(scenario) {
      const { comparison } = scenario;
      await comparison.changeSchema(await scenario.proposer(), comparison.workload.newLabel());
      await scenario.interlude();
      await comparison.write([comparison.workload.useNewestLabel()]);
    },
  },
  changeOfCommittee,
  changeOfCommittee,
  {
    // With the same name, it never begins during another change.
    name: changeOfCommittee.name,
    isPossible: ({ comparison }) => comparison.workload.hasNewestRules,
    async play(scenario) {
      await scenario.pass(`SET NOTICE ${NOTICE_SECONDS} SECONDS`);
      scenario.cluster.hasNotice = true;
      await changeOfCommittee.play(scenario);
    },
  },
  {
    name: "rolling upgrade",
    isFault: true,
    isPossible: (scenario) => !scenario.cluster.isUpgraded(),
    async play(scenario) {
      for (const server of scenario.cluster.servers.filter(({ program }) => program !== TROTH)) {
        await scenario.restart(server, () => Object.assign(server, { program: TROTH }));
        await scenario.interlude();
      }
    },
  },
  {
    name: "vote for new rules",
    isPossible: (scenario) => !scenario.comparison.workload.hasNewestRules && scenario.cluster.isUpgraded(),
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
