import { execFile, execFileSync } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { promisify } from "node:util";
import { fileStorage, memoryStorage, type Storage, sql } from "troth";
import { expect, test } from "vitest";
import { charity, folder, HONEST, NETWORK, phone } from "./phones.js";

const ROW = sql`SELECT id FROM lines WHERE id = 1`;

test("a reply is withheld if another phone with the same home has meanwhile seen a newer header", async () => {
  const [home, key] = [folder(), await charity()];
  const other = await phone({ storage: fileStorage(home) });
  let seen: bigint | undefined;
  const overtaken: typeof fetch = async (url, init) => {
    const reply = await (await fetch(url, init)).arrayBuffer();
    if (seen === undefined) {
      const outcome = await other.write(key, sql`DELETE FROM jars WHERE id = -1`);
      seen = outcome.status === "committed" ? outcome.height : expect.fail(outcome.status);
    }
    return new Response(reply);
  };
  const mine = await phone({ storage: fileStorage(home), servers: HONEST.slice(0, 1), fetch: overtaken });
  expect((await mine.query(ROW)).warrant.height).toBeGreaterThanOrEqual(seen ?? expect.fail());
});

test("an answer whose header cannot be stored is withheld", async () => {
  const full: Storage = {
    async update(_, change) {
      if (change(undefined)) throw new Error("no room");
    },
    names: async () => [],
  };
  const message = expect.stringContaining("no room");
  await expect((await phone({ storage: full })).query(ROW)).rejects.toMatchObject({ kind: "storage", message });
});

test("a storage that is slow adds to the age, and one that throws over advice costs nothing", async () => {
  const memory = memoryStorage();
  const awkward: Storage = {
    update(name, change, options) {
      if (options?.advice) throw new Error("no room");
      return memory.update(name, change).then(() => new Promise((wake) => setTimeout(wake, 2100)));
    },
    names: memory.names,
  };
  const mine = await phone({ storage: awkward, servers: HONEST.slice(0, 1), timeoutMs: 60_000 });
  expect((await mine.query(ROW)).warrant.ageMs).toBeGreaterThanOrEqual(2000);
});

test("a damaged home is not taken for an empty one", async () => {
  const home = folder();
  writeFileSync(join(home, `${JSON.parse(NETWORK).id}.seen`), "");
  await expect(phone({ storage: fileStorage(home) })).rejects.toThrow("is damaged");
});

test("a server that failed is still avoided after a restart", async () => {
  const [storage, asked] = [memoryStorage(), [] as string[]];
  const watched: typeof fetch = (url, init) => {
    asked.push(String(url));
    return String(url).startsWith("http://liar") ? Promise.resolve(new Response("nonsense")) : fetch(url, init);
  };
  const start = () => phone({ storage, servers: ["http://liar", ...HONEST.slice(0, 1)], fetch: watched });
  const first = await start();
  first.prefer(0);
  expect((await first.query(ROW)).warrant.failures).toMatchObject([{ server: 0, lied: true }]);
  for (let restart = 0; restart < 10; restart++) {
    asked.length = 0;
    await (await start()).query(ROW);
    expect(asked[0]).not.toContain("liar");
  }
});

test("processes that share a folder take turns", async () => {
  const home = folder();
  const count = `
    import { fileStorage } from "troth";
    const storage = fileStorage(process.argv[1]);
    const add = () => storage.update("count", (stored = [0]) => Uint8Array.of(stored[0] + 1));
    await Promise.all(Array.from({ length: 50 }, add));`;
  const run = () => promisify(execFile)(process.execPath, ["--input-type=module", "--eval", count, home]);
  await Promise.all([run(), run(), run(), run()]);
  expect([...readFileSync(join(home, "count"))]).toEqual([200]);
});

test.each([Uint8Array.of(1), undefined])(
  "a process that was paused until its lock was broken fails: %#",
  async (late) => {
    const home = folder();
    const overtake = `
    import { fileStorage } from "troth";
    await fileStorage(process.argv[1]).update("floor", () => Uint8Array.of(2));`;
    const paused = fileStorage(home).update("floor", () => {
      execFileSync(process.execPath, ["--input-type=module", "--eval", overtake, home]);
      return late;
    });
    await expect(paused).rejects.toThrow("lost its lock");
    expect([...readFileSync(join(home, "floor"))]).toEqual([2]);
  },
);
