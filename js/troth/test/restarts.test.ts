// A network of its own, which restarts from a backup.

import { readFileSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { connect, importKey, memoryStorage, sql } from "troth";
import { expect, onTestFinished, test } from "vitest";
import { freePorts, startTroth, troth } from "../../testing/troth.js";
import { folder } from "./phones.js";

test("a phone stops at a restart, and follows with a file that proves it", { timeout: 200_000 }, async () => {
  const dir = folder();
  const [net, schema, backup] = [join(dir, "net"), join(dir, "schema.sql"), join(dir, "backup")];
  const [file, server] = [join(net, "network.json"), join(net, "server-0")];
  writeFileSync(schema, "CREATE TABLE t (id BIGINT PRIMARY KEY);");
  const address = `127.0.0.1:${await freePorts()}`;
  await troth("cluster", "init", net, "--schema", schema, "--server", address);
  let running = await startTroth(["serve", server], /./);
  onTestFinished(async () => void (await running.stop()));

  const network = readFileSync(file, "utf8");
  const key = await importKey(readFileSync(join(net, "keys/charity-0.key"), "utf8"));
  const options = { storage: memoryStorage(), timeoutMs: 55_000 };
  const ids = sql`SELECT id FROM t`;
  const phone = await connect(network, options);
  await phone.write(key, sql`INSERT INTO t VALUES (1)`);
  await troth("backup", "take", backup, "--network", file);
  await phone.write(key, sql`INSERT INTO t VALUES (2)`);
  const changes = await phone.watch(ids);
  const cursor = { after: changes.height, history: changes.history };

  await running.stop();
  rmSync(join(server, "data"), { recursive: true });
  await troth("backup", "restore", "--lose-later-writes", backup, server);
  running = await startTroth(["serve", server], /as history/);
  const name = /as history ([0-9a-f]{64})/.exec(running.output)?.[1] ?? "";

  const restarted = { kind: "restarted", message: expect.stringContaining(name) };
  await expect(phone.query(ids)).rejects.toMatchObject(restarted);
  await expect(changes.next()).rejects.toMatchObject(restarted);
  await expect(phone.write(key, sql`INSERT INTO t VALUES (3)`)).rejects.toMatchObject(restarted);
  await expect((await connect(network, options)).query(ids)).rejects.toMatchObject(restarted);

  const newcomer = await connect(network, { ...options, storage: memoryStorage() });
  await newcomer.write(key, sql`INSERT INTO t VALUES (4)`);

  const told = await connect(await troth("cluster", "export", "--network", file, "--accept-restart", name), options);
  expect((await told.query(ids)).rows).toEqual([{ id: 1n }, { id: 4n }]);
  await expect(told.watch(ids, cursor)).rejects.toMatchObject({ kind: "invalid", message: restarted.message });
  const anew = await told.watch(ids);
  expect(anew.history).toBe(name);
  await told.write(key, sql`INSERT INTO t VALUES (5)`);
  const resumed = await newcomer.watch(ids, { after: anew.height, history: anew.history });
  expect((await resumed.next()).value).toMatchObject({ added: [{ id: 5n }] });
});
