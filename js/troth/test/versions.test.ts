import { readFileSync } from "node:fs";
import { sql } from "troth";
import { expect, test } from "vitest";
import { HONEST, phone } from "./phones.js";

const ONE = sql`SELECT id FROM lines WHERE id = 1`;
const NEWER = 200;
const read = (path: string) => readFileSync(new URL(path, import.meta.url), "utf8");

test.each([
  ["replies in", () => new Response(Uint8Array.of(NEWER, 1, 2, 3))],
  ["refuses because of", () => Response.json({ code: "other_version", wire_version: NEWER }, { status: 400 })],
])("a server that %s a newer version is no liar, and is passed over", async (_, respond) => {
  const outdated = await phone({ fetch: async () => respond() });
  await expect(outdated.query(ONE)).rejects.toMatchObject({
    kind: "refused",
    message: expect.stringContaining("may need an update"),
    failures: HONEST.map(() => ({ lied: false, otherVersion: true })),
  });

  const amongLiars = await phone({
    fetch: async (url, init) => (String(url).startsWith(`${HONEST[3]}/`) ? fetch(url, init) : respond()),
  });
  expect((await amongLiars.query(ONE)).rows).toEqual([{ id: 1n }]);
});

test("the package has the version of the workspace", () => {
  expect(read("../../../Cargo.toml")).toContain(`\nversion = "${JSON.parse(read("../package.json")).version}"\n`);
});
