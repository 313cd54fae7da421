import { connect, memoryStorage, sql } from "troth";
import { expect, test } from "vitest";
import { HONEST, NETWORK, phone } from "./phones.js";

const ROW = sql`SELECT id FROM lines WHERE id = 1`;

const fileNaming = (unresponsive: unknown, until_ms = Date.now() + 60_000) => ({
  ...JSON.parse(NETWORK),
  checked: { at_ms: Date.now(), until_ms, unresponsive },
});

/** The server that a new phone calls first, if server 1 is suggested to it. */
async function firstCalled(file: object, newer?: object): Promise<number> {
  const called: string[] = [];
  const noting: typeof fetch = (url, init) => {
    if (String(url).includes("/v1/query")) called.push(String(url));
    return fetch(url, init);
  };
  const mine = await connect(file, { storage: memoryStorage(), fetch: noting });
  mine.suggest(1);
  if (newer) mine.hint(newer);
  await mine.query(ROW);
  return HONEST.findIndex((url) => called[0]?.startsWith(url));
}

test("a phone avoids the server that its file names as down, or that a newer file does", async () => {
  expect(await firstCalled(fileNaming([1]))).not.toBe(1);
  expect(await firstCalled(fileNaming([]), fileNaming([1]))).not.toBe(1);
  expect(await firstCalled(fileNaming([1]), fileNaming([]))).toBe(1);
});

test("a hint counts for nothing if it is old, malformed or about other addresses", async () => {
  const elsewhere = { ...fileNaming([1]), servers: [...HONEST].reverse().map((url) => ({ url })) };
  for (const newer of [fileNaming([1], Date.now() - 1), fileNaming("1"), fileNaming([999]), elsewhere]) {
    expect(await firstCalled(fileNaming([]), newer)).toBe(1);
  }
});

test("a phone does not hedge while its file says that all servers are slow", async () => {
  const callsWith = async (slow_ms?: number) => {
    let calls = 0;
    const slow: typeof fetch = async (url, init) => {
      if (String(url).includes("/v1/query")) calls += 1;
      await new Promise((resolve) => setTimeout(resolve, 1500));
      return fetch(url, init);
    };
    const file = fileNaming([]);
    const mine = await connect(
      { ...file, checked: { ...file.checked, slow_ms } },
      { storage: memoryStorage(), fetch: slow },
    );
    mine.vouch(60_000);
    await mine.query(ROW);
    return calls;
  };
  expect(await callsWith(1000)).toBe(1);
  expect(await callsWith()).toBeGreaterThan(1);
});

test("a split reply that ends without its reading is a refusal, and no lie", async () => {
  const cutShort: typeof fetch = (_, init) => {
    expect(new Headers(init?.headers).get("accept")).toContain("application/x-troth-split");
    return Promise.resolve(new Response(Uint8Array.of(0, 2, 0, 0, 0, 2, 0)));
  };
  const mine = await phone({ servers: HONEST.slice(0, 1), fetch: cutShort, timeoutMs: 2000 });
  await expect(mine.query(ROW)).rejects.toThrow("503: this server got no time reading");
});
