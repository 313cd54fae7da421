// `node hostile-server.js SEED HONEST_URL` prints its own URL, and answers each request with seeded, hostile HTTP.
// `GET /report` tells how many replies it has given, and the most bytes that a client has taken for one.

import { createServer } from "node:http";
import { setTimeout as sleep } from "node:timers/promises";
import { gzipSync } from "node:zlib";

let state = Number(process.argv[2]);
const honest = process.argv[3];
const report = { replies: 0, mostBytes: 0 };
const FLOOD_BYTES = 64 << 20;
const BOMB = gzipSync(Buffer.alloc(64 << 20));

function below(bound) {
  state = (Math.imul(state, 1_664_525) + 1_013_904_223) >>> 0;
  return Math.floor((state / 2 ** 32) * bound);
}
const pick = (...choices) => choices[below(choices.length)];
const noise = (length) => Buffer.from(Array.from({ length }, () => below(256)));
const oddNumber = () => pick("0", "1", "-1", "1e400", "NaN", "4294967296", "18446744073709551615", "9".repeat(40));

function hostileBody(truth) {
  const flipped = Buffer.from(truth);
  flipped[below(flipped.length)] ^= 1 << below(8);
  const problem = { detail: pick("\x1b[2J", 7, "x".repeat(100_000)), backlog: pick("zz", noise(99).toString("hex")) };
  const texts = [JSON.stringify(problem), "[".repeat(100_000), '{"wire_version":200}', "null", ""];
  return pick(truth, flipped, truth.subarray(0, below(truth.length)), noise(300), BOMB, Buffer.from(pick(...texts)));
}

function hostileReply(truth) {
  const status = pick(200, 200, pick(100, 101, 103, 204, 206, 304, 307, 401, 407, 408, 421, 429, 500, 503, 999, "2x"));
  const header = () =>
    pick(
      `content-encoding: ${pick("gzip", "br", "zstd", "deflate", Array(6).fill("gzip"))}`,
      `${pick("troth-moved", "retry-after", "content-length", "age")}: ${oddNumber()}`,
      `keep-alive: timeout=${oddNumber()}`,
      pick("location: /", "connection: upgrade\r\nupgrade: x", "www-authenticate: Basic", "connection: close"),
      pick(`x: ${"x".repeat(100_000)}`, " folded", "x\0: \xff", "transfer-encoding: gzip"),
    );
  const body = hostileBody(truth);
  const chunk = `${pick("", "0".repeat(5000))}${body.length.toString(16)}${pick("", ";a=b", "fffffffffffffff")}\r\n`;
  const [framing, before, after] = pick(
    [`content-length: ${body.length}`, "", ""],
    [`content-length: ${below(2 * body.length + 2)}`, "", ""],
    ["transfer-encoding: chunked", chunk, pick("\r\n0\r\n\r\n", "\r\n0\r\n", "\r\n", "")],
    ["x: y", "", ""],
  );
  const head = [`HTTP/1.${pick(1, 1, 0)} ${status} X`, "access-control-allow-origin: *", framing];
  head.push("access-control-expose-headers: *", ...Array.from({ length: below(3) }, header));
  const whole = Buffer.concat([
    Buffer.from(`${head.join("\r\n")}\r\n\r\n${before}`, "latin1"),
    body,
    Buffer.from(after),
  ]);
  return pick(whole, whole, whole, whole.subarray(0, below(whole.length)), Buffer.concat([whole, whole]));
}

async function misbehave(socket, truth) {
  let sent = 0;
  const send = async (bytes) => {
    if (await new Promise((resolve) => socket.write(bytes, resolve))) return;
    sent += bytes.length;
    report.mostBytes = Math.max(report.mostBytes, sent);
  };
  const ending = pick("end", "resetAndDestroy", "hang", "flood");
  const unit = pick("a", " ", "1\r\na\r\n", "x: y\r\n", "\r\n", "HTTP/1.1 102 Processing\r\n\r\n");
  const [reply, pauseMs] = [hostileReply(truth), pick(0, 50)];
  report.replies++;
  await send(reply);
  await sleep(pauseMs);
  if (ending !== "flood") return socket.destroyed || socket[ending]?.();
  const some = Buffer.from(unit.repeat(60_000 / unit.length));
  while (sent < FLOOD_BYTES && socket.writable) await Promise.all([send(some), new Promise(setImmediate)]);
}

const server = createServer(async (request, response) => {
  if (request.url === "/report") return response.end(JSON.stringify(report));
  try {
    const { method, url } = request;
    const body = method === "POST" ? Buffer.concat(await request.toArray()) : undefined;
    const truth = await fetch(honest + url.slice(url.indexOf("/v1/")), { method, body });
    await misbehave(request.socket, Buffer.from(await truth.arrayBuffer()));
  } catch {
    // The client has left.
    response.destroy();
  }
});
server.listen(0, "127.0.0.1", () => console.log(`http://127.0.0.1:${server.address().port}`));
process.stdin.resume().on("end", () => process.exit());
