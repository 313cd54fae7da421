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

test("a home of a newer version is not called damaged", async () => {
  const home = folder();
  writeFileSync(join(home, `${JSON.parse(NETWORK).id}.seen`), Uint8Array.of(31, 0));
  await expect(phone({ storage: fileStorage(home) })).rejects.toThrow("of a newer version; update");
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

test("a server whose reply hung the phone is not asked first after a restart, even if it is suggested", async () => {
  const home = folder();
  const servers = HONEST.slice(0, 2);
  // It dies as a hung tab does: at the moment that it would check the second reply, with no chance to write more.
  const hang = `
    import { connect, fileStorage, sql } from "troth";
    const [network, home, ...servers] = process.argv.slice(1);
    const files = fileStorage(home);
    let replies = 0;
    const fetch = (...request) => globalThis.fetch(...request).finally(() => replies++);
    const check = (change) => (stored) => (replies > 1 ? process.exit(0) : change(stored));
    const update = (name, change, options) => files.update(name, options?.advice ? change : check(change), options);
    // With clocks that stand still it never hedges, which would make the other server a suspect too.
    performance.now = Date.now = () => 0;
    const phone = await connect(network, { servers, fetch, storage: { ...files, update } });
    phone.prefer(0);
    for (;;) await phone.query(sql\`SELECT id FROM lines WHERE id = 1\`);`;
  await promisify(execFile)(process.execPath, ["--input-type=module", "--eval", hang, NETWORK, home, ...servers]);

  // Its files alone are copied, since the lock that it died with would take seconds to break.
  const name = `${JSON.parse(NETWORK).id}.servers`;
  const storage = memoryStorage();
  await storage.update(name, () => readFileSync(join(home, name)));
  const asked: string[] = [];
  const watched: typeof fetch = (url, init) => {
    asked.push(String(url));
    return fetch(url, init);
  };
  const restarted = await phone({ storage, servers, fetch: watched });
  restarted.suggest(0);
  await restarted.query(ROW);
  expect(asked[0]).toContain(servers[1]);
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

test("the lock of a process that died long ago costs a new one no wait", async () => {
  const home = folder();
  const die = `
    import { fileStorage } from "troth";
    await fileStorage(process.argv[1]).update("floor", () => process.exit());`;
  execFileSync(process.execPath, ["--input-type=module", "--eval", die, home]);
  await new Promise((resolve) => setTimeout(resolve, 5100));
  // To this one no time passes, as if each of many processes gave up early.
  const hurry = `
    import { fileStorage } from "troth";
    performance.now = () => 0;
    await fileStorage(process.argv[1]).update("floor", () => Uint8Array.of(2));`;
  execFileSync(process.execPath, ["--input-type=module", "--eval", hurry, home], { timeout: 20_000 });
  expect([...readFileSync(join(home, "floor"))]).toEqual([2]);
}, 60_000);

test("a process whose core runs out of memory gets an error and exits, and its home stays whole", async () => {
  const home = folder();
  const exhaust = `
    import { connect, fileStorage, sql } from "troth";
    const phone = await connect(process.argv[1], { storage: fileStorage(process.argv[2]), timeoutMs: 60_000 });
    for (const most of [20000, 1]) {
      console.log(await phone.query(sql\`SELECT * FROM lines WHERE id < \${most}\`).catch((error) => error.kind));
    }`;
  const options = ["--wasm-max-mem-pages=50", "--input-type=module", "--eval", exhaust, NETWORK, home];
  expect((await promisify(execFile)(process.execPath, options)).stdout).toBe("unsupported\nunsupported\n");
  expect((await (await phone({ storage: fileStorage(home) })).query(ROW)).rows).toHaveLength(1);
});

test("a process whose core has run out of memory can connect again", async () => {
  const again = `
    import { connect, memoryStorage, sql } from "troth";
    const open = () => connect(process.argv[1], { storage: memoryStorage(), timeoutMs: 60_000 });
    const ask = (phone, most) =>
      phone.query(sql\`SELECT * FROM lines WHERE id < \${most}\`).then(() => "answered", (error) => error.kind);
    const first = await open();
    console.log(await ask(first, 20000));
    for (const second of await Promise.all([open(), open()])) console.log(await ask(second, 2));
    console.log(await ask(first, 2), await ask(await open(), 20000), await ask(await open(), 2));`;
  const options = ["--wasm-max-mem-pages=50", "--input-type=module", "--eval", again, NETWORK];
  const { stdout } = await promisify(execFile)(process.execPath, options);
  expect(stdout).toBe("unsupported\nanswered\nanswered\nunsupported unsupported answered\n");
});
