import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import http from "node:http";
import https from "node:https";
import type net from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { connect, importKey, memoryStorage, sql } from "troth";
import { afterAll, expect, onTestFinished, test, vi } from "vitest";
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

const serverPort = () => Number(new URL(JSON.parse(read("network.json")).servers[0].url).port);
const ask = async (servers: string[], timeoutMs?: number) => {
  const phone = await connect(read("network.json"), { storage: memoryStorage(), servers, timeoutMs });
  return { phone, answer: await phone.query(sql`SELECT id FROM funds WHERE id = 1`) };
};

async function listen(server: http.Server): Promise<number> {
  await once(server.listen(0, "127.0.0.1"), "listening");
  onTestFinished(() => server.close().closeAllConnections());
  return (server.address() as net.AddressInfo).port;
}

test("a client gives the password in a URL to a reverse proxy that has only TLS 1.2, and shows it nowhere", async () => {
  const [cert, key, ca] = ["server-0/tls/certificate", "server-0/tls/key", "tls/certificate"].map((name) =>
    read(`${name}.pem`),
  );
  const front = https.createServer({ cert, key, maxVersion: "TLSv1.2" }, (request, response) => {
    const { method, url: path, headers } = request;
    if (headers.authorization !== `Basic ${btoa("ann:s3cr3t/@")}`) return void response.writeHead(401).end();
    const passed = https.request({ host: "127.0.0.1", port: serverPort(), ca, method, path, headers });
    passed.on("response", (reply) => reply.pipe(response.writeHead(reply.statusCode ?? 502, reply.headers)));
    request.pipe(passed).on("error", () => response.destroy());
  });
  const place = `127.0.0.1:${await listen(front)}`;
  const { phone, answer } = await ask([`https://ann:s3cr3t%2F%40@${place}/`]);
  expect([phone.servers, answer.rows]).toEqual([[`https://${place}`], []]);
  for (const url of [`https://bob:s3cr3t@${place}`, `ann:s3cr3t@${place}`, `https://ann:s3cr3t/@${place}`]) {
    await expect(ask([url], 2000)).rejects.toThrow(/^(?!.*s3cr3t).*(401|not a server's address)/s);
  }
});

test.skipIf(!process.allowedNodeEnvironmentFlags.has("--use-env-proxy"))(
  "a client uses the proxy that the environment names, except for loopback",
  async () => {
    const asked: unknown[] = [];
    const proxy = http.createServer().on("connect", (request, socket) => {
      asked.push(request.url);
      socket.end("HTTP/1.1 403 Forbidden\r\n\r\n");
    });
    vi.stubEnv("https_proxy", `http://ann:s3cr3t@127.0.0.1:${await listen(proxy)}`).stubEnv("no_proxy", "b.invalid");
    onTestFinished(() => void vi.unstubAllEnvs());
    await ask([`https://127.0.0.1:${serverPort()}`]);
    expect(asked).toEqual([]);
    await expect(ask(["https://a.invalid:7400"], 2000)).rejects.toThrow(/^(?!.*s3cr3t).*403/s);
    expect(asked).toContain("a.invalid:7400");

    vi.stubEnv("https_proxy", "http://ann:s3cr3t/x@127.0.0.1:1");
    await ask([`https://127.0.0.1:${serverPort()}`]);
    await expect(ask(["https://a.invalid:7400"], 2000)).rejects.toThrow(/^(?!.*s3cr3t).*Invalid proxy URL/s);
  },
);
