import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { connect, memoryStorage, PreciseDate, type Progress, sql } from "troth";
import { expect, test } from "vitest";
import { troth } from "../../testing/troth.js";
import type { Engine } from "../src/engine.js";
import { whole } from "../src/reading.js";
import { sql as ownSql } from "../src/sql.js";
import {
  ALTERING,
  charity,
  ENDLESS,
  folder,
  HONEST,
  NETWORK,
  NETWORK_FILE,
  OMITTING,
  phone,
  SILENT,
} from "./phones.js";
import { LINES } from "./world.js";

const FEW = sql`SELECT id FROM lines WHERE id < ${3} ORDER BY id`;
const FEW_ROWS = [{ id: 0n }, { id: 1n }, { id: 2n }];

test("an age that rests on the device's clock is not called proven", async () => {
  const mine = await phone();
  const past = sql`SELECT id FROM lines AS OF HEIGHT 0 WHERE id < 3`;
  const proven = [];
  for (const query of [FEW, past, FEW]) proven.push((await mine.query(query)).warrant.ageProven);
  expect(proven).toEqual([true, false, true]);
});

test("subqueries, windows, time zones and intervals work, and the deepest query fits the stack", async () => {
  const mine = await phone();
  const { rows } = await mine.query(sql`
    SELECT sum(id) OVER (ORDER BY id) AS total, id * INTERVAL '36 hours' AS wait, sqrt(id) AS root,
      to_char(TIMESTAMPTZ '2026-07-01 23:30Z' AT TIME ZONE 'Europe/London', 'DD Mon') AS day
    FROM lines WHERE id IN (SELECT id * 2 FROM lines WHERE id < 3) ORDER BY id DESC LIMIT 1`);
  expect(rows).toEqual([{ total: 6n, wait: "144:00:00", root: "2", day: "02 Jul" }]);

  const level = "(SELECT min(id) FROM lines WHERE id < 3 AND id >= ";
  const nested = await mine.query(sql.raw(`SELECT ${level.repeat(10)}t.id${")".repeat(10)} FROM lines t WHERE id < 2`));
  expect(nested.rows).toEqual([{ min: 0n }, { min: 1n }]);
  const chain = Array.from({ length: 200 }, (_, n) => `, w${n + 1} AS (SELECT DISTINCT id FROM w${n})`).join("");
  const endless = mine.query(sql.raw(`WITH w0 AS (SELECT 1 AS id)${chain} SELECT * FROM w200`));
  await expect(endless).rejects.toThrow("nested too deeply");
});

test("letters outside ASCII have a case", async () => {
  const { rows } = await (await phone()).query(sql`
    SELECT name FROM (VALUES ('Wells'), ('Колодцы'), ('Écoles')) funds (name)
    WHERE name ILIKE ${"колод%"} OR lower(name) = 'écoles' AND name ~* '^é\w+$' ORDER BY name`);
  expect(rows).toEqual([{ name: "Écoles" }, { name: "Колодцы" }]);
});

test("every type comes back exactly as it was written, and so do sums beyond 64 bits", async () => {
  const [mine, most] = [await phone(), 2n ** 63n - 1n];
  const rows = [
    { id: 1n, n: most, at: new Date("0001-01-01Z"), yes: true, words: "é'\"\\😀", raw: Uint8Array.of(0, 255) },
    { id: 2n, n: most - 1n, at: null, yes: null, words: null, raw: null },
    { id: 3n, n: -most - 1n, at: new Date("2026-03-01T12:00:01Z"), yes: false, words: "", raw: new Uint8Array() },
  ];
  const values = rows.map((row) => sql`(${sql.list(Object.values(row))})`);
  expect((await mine.write(await charity(), sql`INSERT INTO things VALUES ${sql.list(values)}`)).status).toBe(
    "committed",
  );

  const answer = await mine.query(sql`SELECT * FROM things WHERE id <= 3 ORDER BY id`);
  expect(answer.rows).toEqual(rows);
  expect(answer.columns.map(({ type }) => type).join()).toBe("integer,integer,time,boolean,text,bytes");
  expect((await mine.query(sql`SELECT sum(n), avg(n) FROM things WHERE id <= 2`)).rows).toEqual([
    { sum: 2n * most - 1n, avg: "9223372036854775807" },
  ]);
});

test.each([
  sql`SELECT id FROM lines WHERE id = 1 /* /* */ AND id = ${2} */`,
  sql`SELECT id FROM lines WHERE id = 1 ${sql.raw("--\u2028")} AND id = ${2}`,
  sql`SELECT count(*) FROM lines LIMIT${0}`,
])("a value that the parser would pass over is refused: %#", async (statement) => {
  const mine = await phone();
  await expect(mine.query(statement)).rejects.toThrow("a value stands inside");
  await expect(mine.transact(await charity(), (tx) => tx.run(statement))).rejects.toThrow("a value stands inside");
});

test("two numbers compare as numbers", async () => {
  expect((await (await phone()).query(sql`SELECT id FROM lines WHERE id = 1 AND ${9} < ${10}`)).rows).toHaveLength(1);
});

test("a new phone's first answer takes one call, and comes with its warrant", async () => {
  let calls = 0;
  const counted: typeof fetch = (...call) => {
    calls++;
    return fetch(...call);
  };
  const { rows, warrant } = await (await phone({ servers: HONEST.slice(2, 3), fetch: counted })).query(FEW);
  expect([rows, calls, warrant.asOf, warrant.failures]).toEqual([FEW_ROWS, 1, warrant.height, []]);
  expect(warrant.signers.length).toBeGreaterThanOrEqual(3);
});

test("pages show one height while others write, and grow older, and only the last has the warrant", async () => {
  const [reader, writer, key] = [await phone(), await phone(), await charity()];
  const [ids, warrants] = [[] as bigint[], [] as boolean[]];
  for await (const page of reader.pages<{ id: bigint }>(sql`SELECT * FROM lines ORDER BY id`)) {
    for (const { id } of page.rows) ids.push(id);
    if (page.warrant) expect(page.warrant.ageMs).toBeGreaterThanOrEqual(2000);
    if (warrants.push(page.warrant !== undefined) > 1) continue;
    expect((await writer.write(key, sql`DELETE FROM lines WHERE id = ${LINES - 1}`)).status).toBe("committed");
    await new Promise((wake) => setTimeout(wake, 2100));
  }
  expect(ids).toEqual(Array.from({ length: LINES }, (_, id) => BigInt(id)));
  expect(warrants.length).toBeGreaterThan(1);
  expect(warrants.indexOf(true)).toBe(warrants.length - 1);
});

test("a long total reports its progress, and is refused past the caller's budget", async () => {
  const total = sql`SELECT count(*) FROM lines WHERE words LIKE '%x%'`;
  const seen: Progress[] = [];
  const { warrant } = await (await phone()).query(total, { onProgress: (progress) => seen.push(progress) });
  const { receivedBytes, remainingBytes } = seen[0] as Progress;
  expect(receivedBytes + remainingBytes).toBeGreaterThan(warrant.wireBytes / 2);
  expect(receivedBytes + remainingBytes).toBeLessThan(warrant.wireBytes * 2);

  await expect((await phone({ maxProofBytes: 100_000 })).query(total)).rejects.toThrow("over 100000 bytes of proof");
  await expect(phone({ maxProofBytes: Number.NaN })).rejects.toThrow("above 0");
});

test.each([
  ["omits", OMITTING, true],
  ["alters", ALTERING, true],
  ["never ends", ENDLESS, true],
  ["is not there", "http://127.0.0.1:9", false],
])("a server that %s gives no row", async (_, liar, lied) => {
  const alone = await phone({ servers: [liar], timeoutMs: lied ? 60_000 : 1000 });
  await expect(alone.query(FEW)).rejects.toMatchObject({
    name: "TrothError",
    kind: lied ? "refused" : "timeout",
    failures: [{ server: 0, lied }],
  });
});

test("a lie is told with the page on which it was caught, in case no other comes", async () => {
  const lying: typeof fetch = async (url, init) =>
    String(url).startsWith("http://liar") ? new Response("nonsense") : fetch(url, init);
  const mine = await phone({ servers: ["http://liar", ...HONEST.slice(0, 1)], fetch: lying });
  mine.prefer(0);
  const pages = mine.pages(sql`SELECT * FROM lines ORDER BY id`);
  const { value: first } = await pages.next();
  await pages.return(undefined);
  expect([first.warrant, first.failures]).toMatchObject([undefined, [{ server: 0, lied: true }]]);
});

test("one honest server among liars is enough", async () => {
  const mine = await phone({ servers: [OMITTING, ALTERING, ENDLESS, SILENT, ...HONEST.slice(3)] });
  mine.prefer(0);
  const { rows, warrant } = await mine.query(FEW);
  expect([rows, warrant.server]).toEqual([FEW_ROWS, 4]);
  expect(warrant.failures.map(({ server }) => server)).toContain(0);
});

test("cancelling ends the calls under way, and leaves the phone fit for use", async () => {
  const [cancel, calls] = [new AbortController(), [] as AbortSignal[]];
  const hanging: typeof fetch = (url, init) => {
    if (calls.push(init?.signal as AbortSignal) > 1) return fetch(url, init);
    setTimeout(() => cancel.abort(new Error("enough")));
    return fetch(`${SILENT}/v1/query`, init);
  };
  const mine = await phone({ servers: HONEST.slice(0, 1), fetch: hanging });
  await expect(mine.query(FEW, { signal: cancel.signal })).rejects.toThrow("enough");
  expect(calls.map((call) => call.aborted)).toEqual([true]);
  await expect(mine.query(FEW, { signal: cancel.signal })).rejects.toThrow("enough");
  expect((await mine.query(FEW)).rows).toEqual(FEW_ROWS);
});

test("`troth verify` accepts a kept proof, and only for its own question", async () => {
  const statement = sql`SELECT id FROM lines WHERE id < ${3} AND ${null} IS NULL ORDER BY id`;
  const { proof = "" } = await (await phone()).query(statement, { keepProof: true });
  const verify = (text: string) => {
    const file = join(folder(), "answer");
    writeFileSync(file, text);
    return troth("verify", file, "--network", NETWORK_FILE, "--format", "json");
  };
  expect(JSON.parse(await verify(proof)).rows).toEqual([[0], [1], [2]]);
  await expect(verify(proof.replace('"3"', '"3000"'))).rejects.toMatchObject({ code: 5 });

  const past = sql`SELECT id FROM lines AS OF HEIGHT 0 WHERE id < ${3}`;
  const old = JSON.parse(await verify((await (await phone()).query(past, { keepProof: true })).proof ?? ""));
  expect(old).toMatchObject({ sql: "SELECT id FROM lines AS OF HEIGHT 0 WHERE id < $1", parameters: ["3"], as_of: 0 });
  expect(old.age_ms).toBeGreaterThan(JSON.parse(await verify(proof)).age_ms);

  const { time } = (await (await phone()).query(statement)).warrant;
  for (const moment of [time, new Date(time.getTime() - time.getUTCMilliseconds())]) {
    const timed = await (await phone()).query(sql`SELECT id FROM lines AS OF ${moment} LIMIT 1`, { keepProof: true });
    expect(JSON.parse(await verify(timed.proof ?? "")).as_of).toBe(Number(timed.warrant.asOf));
  }
});

test.each([
  [sql`SELECT nothing FROM lines`, "line 1, column 8"],
  [sql`DELETE FROM lines`, "not a query"],
  [sql`SELECT id, words AS id FROM lines`, "two columns are called id"],
  ["SELECT * FROM lines" as never, "sql`"],
])("a mistake is named: %#", async (statement, words) => {
  const message = expect.stringContaining(words);
  await expect((await phone()).query(statement)).rejects.toMatchObject({ kind: "invalid", message });
});

test("a network's file that is damaged or was tampered with is refused", async () => {
  const file = JSON.parse(NETWORK);
  const founding = { ...file.founding, committee: file.founding.committee.slice(1) };
  const changes = [{ founding }, { founding: null }, { catalogue: "00" }, { id: 7 }, { servers: [{ url: "ftp://a" }] }];
  for (const network of ["", "null", "[]", ...changes.map((change) => ({ ...file, ...change }))]) {
    await expect(connect(network, { storage: memoryStorage() })).rejects.toMatchObject({ kind: "invalid" });
  }
});

test("a query as of a warrant's time holds all that its header did", async () => {
  const mine = await phone();
  const { warrant } = await mine.query(FEW);
  const again = await mine.query(sql`SELECT count(*) FROM lines AS OF ${warrant.time}`);
  expect(again.warrant.asOf).toBeGreaterThanOrEqual(warrant.height);
  const compared = mine.query(sql`SELECT id FROM troth_receipts WHERE at < ${new Date(1500)}`);
  expect((await compared).rows).toEqual([]);
});

test("decimals, dates, UUIDs and microseconds come back exactly, and find their rows again", async () => {
  const mine = await phone();
  for (const [n, at] of [new PreciseDate(-1n), new Date(1500), new PreciseDate(253370764799999999n)].entries()) {
    const row = { id: `00000000-0000-0000-0000-00000000000${n}`, amount: "-12.50", due: "1969-12-31", code: "GB ", at };
    await mine.write(await charity(), sql`INSERT INTO invoices VALUES (${sql.list(Object.values(row))})`);
    const { rows, columns } = await mine.query<typeof row>(sql`SELECT * FROM invoices WHERE at = ${at}`);
    expect(JSON.stringify(rows)).toBe(JSON.stringify([row]));
    expect(columns.map(({ type }) => type).join()).toBe("uuid,decimal,date,text,time");
  }
  expect(new PreciseDate(-1n).toISOString()).toBe("1969-12-31T23:59:59.999999Z");
});

test("the proof of an answer that is sorted in several rounds verifies on a 64-bit machine", async () => {
  const sorter = await phone({ maxProofBytes: 64 << 20 });
  const { proof = "", rows } = await sorter.query(sql`SELECT id FROM lines ORDER BY words DESC`, { keepProof: true });
  const file = join(folder(), "answer");
  writeFileSync(file, proof);
  const verified = JSON.parse(await troth("verify", file, "--network", NETWORK_FILE, "--format", "json"));
  expect(verified.rows).toHaveLength(rows.length);
});

test("an answer that has passed its limit of age on its way from the worker is not handed over", async () => {
  const step = { columns: [], rows: { count: 0 }, warrant: { time: new Date(), ageMs: 6000 }, maxAgeMs: 2000 };
  const engine = { start: async () => step } as unknown as Engine;
  await expect(whole(engine, ownSql`SELECT 1`, {})).rejects.toMatchObject({ kind: "timeout" });
});

test("powers and logarithms have the same last digit as in the command", async () => {
  const query = `SELECT power(1.1::float8, id)::text AS a, exp(id / 7::float8)::text AS b,
    ln(id / 7::float8)::text AS c, log(id / 7::float8)::text AS d FROM lines WHERE id BETWEEN 4 AND 2000 ORDER BY id`;
  const { rows } = await (await phone()).query(sql.raw(query));
  const native = await troth("sql", "--network", NETWORK_FILE, "--home", folder(), "--format", "json", "-c", query);
  expect(rows[0]?.a).toBe("1.4641000000000004");
  expect(rows.map(Object.values)).toEqual(JSON.parse(native).rows);
});
