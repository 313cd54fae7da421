// Passes proposals on a local cluster, which has 40 members.

import { readFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { expect } from "@playwright/test";
import { connect, importKey, memoryStorage, type Sql, sql } from "troth";
import { proposing } from "troth/governance";

const APPROVALS_NEEDED = 27;

/** `networkFile` lies beside the folder of the members' keys. */
export async function membersOf(networkFile: string) {
  const client = await connect(readFileSync(networkFile, "utf8"), { storage: memoryStorage() });
  const keyFile = (member: number) => join(dirname(networkFile), `keys/charity-${member}.key`);
  async function write(member: number, statement: Sql) {
    const outcome = await client.write(await importKey(readFileSync(keyFile(member), "utf8")), statement);
    expect(outcome).toMatchObject({ status: "committed" });
    return outcome;
  }
  async function propose(changes: string, title = "Request 31") {
    const outcome = await write(0, proposing(title, changes));
    return outcome.status === "committed" ? `${outcome.proposal}` : "";
  }
  const approve = (id: string) =>
    Promise.all(Array.from({ length: APPROVALS_NEEDED }, (_, member) => write(member, sql`APPROVE ${id}`)));
  async function pass(id: string) {
    await approve(id);
    await write(0, sql`ENACT ${id}`);
  }
  return { keyFile, propose, approve, pass, enact: async (changes: string) => pass(await propose(changes)) };
}
