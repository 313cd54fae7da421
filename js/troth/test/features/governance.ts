// Proposals and jobs, as the members run them.

import { setTimeout } from "node:timers/promises";
import { type Phone, type Sql, sql } from "troth";
import { readProposal } from "troth/governance";
import { expect } from "vitest";
import { troth } from "../../../testing/troth.js";
import { keyOf, newHome } from "./clients.js";
import { PATIENCE_MS } from "./cluster.js";

const QUORUM = 27;
/** `ENACT` is rejected with these until the servers have announced themselves. */
const NOT_READY = ["server_not_ready", "too_few_servers_ready"];

/** Proposes, approves and enacts `changes`. Returns why that has failed, if it has. */
export async function pass(net: string, phone: Phone, changes: string): Promise<string | undefined> {
  async function write(member: number, statement: Sql) {
    const outcome = await phone.write(await keyOf(net, member), statement);
    if (outcome.status === "unknown" || outcome.status === "expired") throw new Error(`a vote is ${outcome.status}`);
    return outcome;
  }
  const proposed = await write(0, sql.raw(`PROPOSE 'A change' AS $$ ${changes} $$`)).catch((error) => {
    if (error.kind !== "invalid") throw error;
    return { status: "invalid" as const, reason: `${error.message}` };
  });
  if (proposed.status !== "committed") return proposed.reason;
  const id = proposed.proposal ?? "";
  await Promise.all(Array.from({ length: QUORUM }, (_, member) => write(member, sql`APPROVE ${id}`)));
  // The console reads it in this way.
  const { proposal, needed } = await readProposal(phone, id);
  expect([proposal.approvals.length, needed, proposal.changes.length > 0]).toEqual([QUORUM, QUORUM, true]);
  for (const due = Date.now() + PATIENCE_MS; ; await setTimeout(200)) {
    const enacted = await write(0, sql`ENACT ${id}`);
    if (enacted.status === "committed") return undefined;
    if (!NOT_READY.includes(enacted.code) || Date.now() > due) return enacted.reason;
  }
}

export const countJobs = async (phone: Phone, status: string) =>
  (await phone.query(sql`SELECT status FROM troth_jobs WHERE status = ${status}`)).rows.length;

export async function runJobs(net: string, phone: Phone) {
  // The command exits with an error if a job fails.
  for (const due = Date.now() + PATIENCE_MS; (await countJobs(phone, "pending")) > 0; ) {
    if (Date.now() > due) throw new Error("the jobs do not end");
    await troth("job", "run", ...newHome(net).writing).catch(() => {});
  }
}

/** Passes a proposal, and runs its jobs. Returns whether the change has taken effect. */
export async function changeSchema(net: string, phone: Phone, change: string): Promise<boolean> {
  const failedBefore = await countJobs(phone, "failed");
  if (await pass(net, phone, change)) return false;
  await runJobs(net, phone);
  return (await countJobs(phone, "failed")) === failedBefore;
}
