// It has a cluster of its own, since the liars of the shared one know only the first schema.

import { readFileSync } from "node:fs";
import { join } from "node:path";
import { connect, importKey, memoryStorage, type Options, sql } from "troth";
import { expect, onTestFinished, test } from "vitest";
import { freePorts, startTroth } from "../../testing/troth.js";
import { folder } from "./phones.js";

test.each([false, true])("phones that know only the first schema follow a change of it, strict: %s", async (strict) => {
  const dir = folder();
  const shape = ["--servers", "4", "--port", `${await freePorts()}`];
  const cluster = await startTroth(["cluster", "up", join(dir, "net"), ...shape], /ready:/);
  onTestFinished(async () => void (await cluster.stop()));
  const network = join(dir, "net/network.json");
  const keyFile = (member: number) => join(dir, `net/keys/charity-${member}.key`);
  const key = (member: number) => importKey(readFileSync(keyFile(member), "utf8"));
  const phone = (options: Options = { strict }) =>
    connect(readFileSync(network, "utf8"), { storage: memoryStorage(), ...options });
  const mine = await phone();
  const own = await key(0);
  await mine.write(own, sql`INSERT INTO funds VALUES (100, 0, 'Wells')`);

  const proposed = await mine.write(
    own,
    sql`PROPOSE 'Goals' AS $$ ALTER TABLE funds ADD goal BIGINT; CREATE TABLE goals (id BIGINT PRIMARY KEY) $$`,
  );
  const id = (proposed.status === "committed" && proposed.proposal) || "";
  const approve = async (member: number) => mine.write(await key(member), sql`APPROVE ${id}`);
  await Promise.all(Array.from({ length: 27 }, (_, member) => approve(member)));
  expect((await mine.write(own, sql`ENACT ${id}`)).status).toBe("committed");
  // A server that lags shows an ordinary phone the old schema, which is the known issue G83. So wait for each.
  for (const { url } of strict ? [] : JSON.parse(readFileSync(network, "utf8")).servers) {
    await (await phone({ servers: [url], strict: true })).query(sql`SELECT id FROM funds`);
  }

  expect((await (await phone()).write(own, sql`UPDATE funds SET goal = 50`)).status).toBe("committed");
  const reader = await phone();
  expect([await reader.hasTable("funds"), await reader.hasTable("goals")]).toEqual([true, false]);
  const { rows } = await reader.query(sql`SELECT * FROM funds`);
  expect(await reader.hasTable("goals")).toBe(true);
  expect(rows).toEqual([{ id: 100n, charity: 0n, name: "Wells", budget: 0n, goal: 50n }]);
});
