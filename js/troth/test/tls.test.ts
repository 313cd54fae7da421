import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { connect, importKey, memoryStorage, sql } from "troth";
import { afterAll, expect, test } from "vitest";
import { freePorts, startTroth, troth } from "../../testing/troth.js";

const dir = mkdtempSync(join(tmpdir(), "troth-js-"));
const shape = ["--tls", "--servers", "1", "--port", `${await freePorts()}`];
const cluster = await startTroth(["cluster", "up", join(dir, "net"), ...shape], /ready:/);
const read = (name: string) => readFileSync(join(dir, "net", name), "utf8");
afterAll(async () => {
  await cluster.stop();
  rmSync(dir, { recursive: true });
});

test("a client writes and reads over TLS, trusting the roots in the network's file", async () => {
  const phone = await connect(read("network.json"), { storage: memoryStorage() });
  expect(phone.servers[0]).toMatch(/^https:/);
  const key = await importKey(read("keys/charity-0.key"));
  const outcome = await phone.write(key, sql`INSERT INTO funds (id, charity, name) VALUES (700, 0, 'Wells')`);
  expect(outcome.status).toBe("committed");
  expect((await phone.query(sql`SELECT name FROM funds`)).rows).toEqual([{ name: "Wells" }]);
});

test("a server whose certificate is not trusted counts as unreachable, and not as a liar", async () => {
  await troth("cluster", "init", join(dir, "other"), "--tls", "--server", "127.0.0.1:9");
  for (const roots of [[], [readFileSync(join(dir, "other/tls/certificate.pem"), "utf8")]]) {
    const network = { ...JSON.parse(read("network.json")), tls_roots: roots };
    const phone = await connect(network, { storage: memoryStorage(), timeoutMs: 3000 });
    await expect(phone.query(sql`SELECT name FROM funds`)).rejects.toMatchObject({
      failures: [{ lied: false, reason: expect.stringMatching(/could not be reached .*certificate/) }],
    });
  }
});
