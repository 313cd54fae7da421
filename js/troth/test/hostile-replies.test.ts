// A server that does not even speak HTTP properly. Vitest fails the run if any error goes unhandled.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { type AddressInfo, createServer, type Socket } from "node:net";
import { type Options, sql } from "troth";
import { expect, onTestFinished, test } from "vitest";
import { fetchTrusting } from "../src/node-fetch.js";
import { knownIssue } from "./known-issue.js";
import { HONEST, NETWORK, phone } from "./phones.js";

const OK = "HTTP/1.1 200 OK\r\n";
const CHUNKED = `${OK}transfer-encoding: chunked\r\n\r\n`;
const INTERIM = "HTTP/1.1 102 Processing\r\n\r\n";
const SIX_ENCODINGS = `${OK}content-encoding: ${Array(6).fill("gzip")}\r\ncontent-length: 5\r\n\r\nx`;

/** Returns the URL of a server that treats each request so. */
async function server(respond: (socket: Socket) => void): Promise<string> {
  const listener = createServer((socket) => {
    socket.on("error", () => {}).on("data", (bytes) => /^(GET|POST) /.test(String(bytes)) && respond(socket));
    listener.on("finished", () => socket.destroy());
  });
  await once(listener.setMaxListeners(0).listen(0, "127.0.0.1"), "listening");
  onTestFinished(() => void listener.close().emit("finished"));
  return `http://127.0.0.1:${(listener.address() as AddressInfo).port}`;
}

async function expectAnswerBeside(reply: string) {
  let isAsked = false;
  const liar = await server((socket) => {
    isAsked = true;
    socket.write(reply, "latin1");
  });
  while (!isAsked) {
    const mine = await phone({ servers: [liar, ...HONEST.slice(0, 1)] });
    expect((await mine.query(sql`SELECT words FROM lines WHERE id = 7`)).rows).toEqual([{ words: "7".repeat(40) }]);
  }
}

test.each([
  SIX_ENCODINGS,
  `${OK}content-encoding: br\r\ncontent-length: 5\r\n\r\nxxxxx`,
  `${OK}content-length: 1\r\n\r\nx${OK}content-length: 1\r\n\r\ny`,
  `${OK}content-length: 1\r\ncontent-length: 2\r\n\r\nxy`,
  `${OK}content-length: 1\r\n\r\nxyz\0\xff`,
  `${OK}x: ${"x".repeat(100_000)}\r\n\r\n`,
  `${CHUNKED}1\r\nx\r\nzz\r\n`,
  `${CHUNKED}ffffffffffffffffff\r\n`,
  "HTTP/1.1 101 Switching\r\nconnection: upgrade\r\nupgrade: x\r\n\r\n",
  "HTTP/1.1 101 Switching\r\n\r\n",
  "HTTP/1.1 100 Continue\r\n\r\n",
  "HTTP/1.1 204 None\r\ncontent-length: 5\r\n\r\nx",
  "HTTP/1.1 204 None\r\n\r\n",
  "HTTP/1.1 302 Found\r\nlocation: /\r\ncontent-length: 5\r\n\r\nx",
  "HTTP/1.1 999 What\r\ncontent-length: 5\r\n\r\nx",
  "\0\xff\r\n\r\n",
])("hostile reply %# keeps no query from its answer", (reply) => expectAnswerBeside(reply));

knownIssue("M5", "nor does one end a program that passes Node's own fetch", async () => {
  const liar = await server((socket) => socket.end(SIX_ENCODINGS));
  const program = `
    import { connect, memoryStorage, sql } from "troth";
    const options = { storage: memoryStorage(), servers: ["${liar}"], timeoutMs: 50_000, fetch };
    const phone = await connect(${JSON.stringify(NETWORK)}, options);
    await phone.query(sql\`SELECT id FROM lines\`).catch(() => {});`;
  const node = spawn(process.execPath, ["--input-type=module", "--eval", program]);
  expect(String(Buffer.concat(await node.stderr.toArray())), "M5").not.toContain("Unhandled 'error' event");
});

async function interimBytesTaken(options: Options = {}) {
  let sent = 0;
  const some = Buffer.from(`HTTP/1.1 102 Processing\r\nx: ${"x".repeat(8000)}\r\n\r\n`.repeat(8));
  const ending = new AbortController();
  const liar = await server((socket) => {
    const send = (error?: Error | null) => {
      sent += some.length;
      if (error || sent > 100 << 20) ending.abort();
      else socket.write(some, (error) => setImmediate(send, error));
    };
    send();
  });
  const mine = await phone({ servers: [liar], ...options });
  await expect(mine.query(sql`SELECT id FROM lines WHERE id = 7`, { signal: ending.signal })).rejects.toThrow();
  return sent;
}

test("a liar's interim responses are not read without end", async () => {
  // The kernel's buffers take some.
  expect(await interimBytesTaken()).toBeLessThan(20 << 20);
});

knownIssue("M6", "nor are they by a program that passes Node's own fetch", async () => {
  expect(await interimBytesTaken({ fetch, timeoutMs: 50_000 }), "M6").toBeLessThan(20 << 20);
});

const bodyLength = async (url: string) => (await (await fetchTrusting([])(url)).arrayBuffer()).byteLength;

test("nor are the lines between its chunks", async () => {
  const liar = await server((socket) =>
    socket.write(`${CHUNKED}${`${"0".repeat(2000)}1\r\na\r\n`.repeat(1000)}0\r\n\r\n`),
  );
  await expect(bodyLength(liar)).rejects.toThrow();
});

test("nor is what it sends on a connection that has become idle", async () => {
  let connection: Socket | undefined;
  const liar = await server((socket) => {
    connection = socket;
    socket.write(`${OK}content-length: 1\r\n\r\nx`);
  });
  expect(await bodyLength(liar)).toBe(1);
  let sent = 0;
  const some = Buffer.alloc(1 << 20);
  while (sent < 100 << 20 && !(await new Promise((resolve) => connection?.write(some, resolve)))) sent += some.length;
  expect(sent).toBeLessThan(20 << 20);
});

test("the framing of long replies is no fault", async () => {
  const chunks = `80\r\n${"a".repeat(0x80)}\r\n`.repeat(60_000);
  const url = await server((socket) => socket.write(`${INTERIM}${CHUNKED}${chunks}0\r\n\r\n`));
  for (let call = 0; call < 3; call++) expect(await bodyLength(url)).toBe(0x80 * 60_000);
});
