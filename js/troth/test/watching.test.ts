import { sql } from "troth";
import { expect, test } from "vitest";
import { ALTERING, charity, HONEST, OMITTING, phone, SILENT } from "./phones.js";

test("among liars a subscription gives each change once, and resumes from its height", async () => {
  const [writer, key] = [await phone(), await charity()];
  const reader = await phone({ servers: [OMITTING, ALTERING, SILENT, ...HONEST.slice(0, 1)], timeoutMs: 55_000 });
  const query = sql`SELECT coins FROM jars WHERE id = ${7001}`;
  const changes = await reader.watch(query);
  const start = changes.height;
  await writer.write(key, sql`INSERT INTO jars VALUES (7001, 5), (7002, 6)`);
  await writer.write(key, sql`UPDATE jars SET coins = 8 WHERE id = 7001`);
  await writer.write(key, sql`DELETE FROM jars WHERE id IN (7001, 7002)`);

  reader.prefer(0);
  const record = [];
  for await (const change of changes) if (record.push(change) === 2) break;
  expect(record).toMatchObject([
    { added: [{ coins: 5n }], removed: [] },
    { added: [{ coins: 8n }], removed: [{ coins: 5n }] },
  ]);
  const resumed = await (await phone()).watch(query, { after: changes.height });
  expect((await resumed.next()).value).toMatchObject({ added: [], removed: [{ coins: 8n }] });
  const again = await reader.watch(query, { after: start });
  expect((await Promise.all([again.next(), again.next()])).map(({ value }) => value)).toEqual(record);
});

test("a subscription can be cancelled, and a total cannot be watched", async () => {
  const [reader, controller] = [await phone(), new AbortController()];
  const next = (await reader.watch(sql`SELECT * FROM jars WHERE id = -1`, { signal: controller.signal })).next();
  controller.abort(new Error("enough"));
  await expect(next).rejects.toThrow("enough");
  await expect(reader.watch(sql`SELECT count(*) FROM jars`)).rejects.toMatchObject({ kind: "invalid" });
  await expect(reader.watch(sql`SELECT * FROM jars`, { after: -1n })).rejects.toMatchObject({ kind: "invalid" });
});
