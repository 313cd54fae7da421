import { connect, memoryStorage, type Options, sql } from "troth";
import { expect, onTestFinished, test } from "vitest";
import { startCache } from "../../testing/cache.js";
import { charity, HONEST, NETWORK } from "./phones.js";

const PUBLIC = sql`SELECT id FROM lines WHERE id < ${3} ORDER BY id`;
const ROWS = [{ id: 0n }, { id: 1n }, { id: 2n }];

async function behindCache(publicColumns = ["lines.id"]) {
  const cache = await startCache(HONEST[0] ?? "", 2000);
  onTestFinished(() => cache.stop());
  const network = cache.listedIn(NETWORK, publicColumns);
  return { cache, phone: (options: Options = {}) => connect(network, { storage: memoryStorage(), ...options }) };
}

test("two devices share a reply, and each proves its age", async () => {
  const { cache, phone } = await behindCache();
  for (const mine of [await phone(), await phone()]) {
    const { rows, warrant } = await mine.query(PUBLIC);
    expect([rows, warrant.server, warrant.ageProven]).toEqual([ROWS, HONEST.length, true]);
  }
  expect(cache.hits).toBe(1);
});

test("a cache sees no query by another column, none that is kept from it, and none of a transaction", async () => {
  const { cache, phone } = await behindCache([]);
  const mine = await phone();
  await mine.query(PUBLIC);
  await mine.query(sql`SELECT count(*) FROM lines`, { cached: false });
  for await (const page of mine.pages(sql`SELECT count(*) FROM lines`, { cached: false }))
    expect(page.warrant).toBeDefined();
  await (await phone({ strict: true })).query(PUBLIC, { cached: true });
  await (await phone({ servers: HONEST })).query(sql`SELECT count(*) FROM lines`);
  await mine.transact(await charity(), (transaction) => transaction.run(sql`SELECT id FROM lines LIMIT 1`));
  expect(cache.requests).toEqual([]);
  await mine.query(PUBLIC, { cached: true });
  expect(cache.requests).not.toEqual([]);
});

test("a cache that is down is passed by", async () => {
  const { cache, phone } = await behindCache();
  cache.stop();
  const { rows, warrant } = await (await phone()).query(PUBLIC);
  expect([rows, warrant.ageProven]).toEqual([ROWS, true]);
  expect(warrant.failures).toContainEqual(expect.objectContaining({ server: HONEST.length, lied: false }));
});

test("a cache that alters a reply is caught", async () => {
  const { cache, phone } = await behindCache();
  await (await phone()).query(PUBLIC);
  for (const { body } of cache.kept.values()) body.writeUInt8(body.readUInt8(body.length - 1) ^ 1, body.length - 1);
  const { rows, warrant } = await (await phone()).query(PUBLIC);
  expect(rows).toEqual(ROWS);
  expect(warrant.failures).toContainEqual(expect.objectContaining({ server: HONEST.length, lied: true }));
});

test("an answer of many pages is whole", async () => {
  const mine = await (await behindCache()).phone();
  const [counted] = (await mine.query(sql`SELECT count(*) FROM lines`)).rows;
  const { rows, warrant } = await mine.query(sql`SELECT * FROM lines`);
  expect([BigInt(rows.length), warrant.ageProven]).toEqual([counted?.count, true]);
});
