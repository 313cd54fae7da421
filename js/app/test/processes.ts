// The real `troth`, and a plain host of static files.

import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { readdirSync, readFileSync, statSync } from "node:fs";
import { createServer } from "node:http";
import { type AddressInfo, createServer as createTcpServer } from "node:net";
import { extname, join } from "node:path";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { gzipSync } from "node:zlib";

const beside = (path: string) => fileURLToPath(new URL(path, import.meta.url));
export const ROOT = beside("../../..");
export const DIST = beside("../dist");
const TROTH = process.env.TROTH ?? join(ROOT, "target/debug/troth");

export async function troth(...args: string[]): Promise<string> {
  return (await promisify(execFile)(TROTH, args, { maxBuffer: 1 << 26 })).stdout;
}

/** Resolves once it has printed `ready`. */
export async function startTroth(args: string[], ready: RegExp) {
  const child = spawn(TROTH, args, { stdio: ["ignore", "pipe", "pipe"] });
  process.once("exit", () => child.kill("SIGINT"));
  const ended = once(child, "exit");
  let output = "";
  await new Promise((resolve, reject) => {
    for (const stream of [child.stdout, child.stderr]) {
      stream.on("data", (text) => {
        output += text;
        if (ready.test(output)) resolve(undefined);
      });
    }
    ended.then(() => reject(new Error(`troth ${args[0]} stopped:\n${output}`)), reject);
  });
  return { output, stop: () => child.kill("SIGINT") && ended };
}

/** The first of 100 free ports, below those that the system hands out. */
export async function freePorts(): Promise<number> {
  const isFree = (port: number) =>
    new Promise<boolean>((resolve) => {
      const probe = createTcpServer().once("error", () => resolve(false));
      probe.listen(port, "127.0.0.1", () => probe.close(() => resolve(true)));
    });
  for (;;) {
    const first = 10_000 + 100 * Math.floor(Math.random() * 200);
    const free = await Promise.all(Array.from({ length: 100 }, (_, n) => isFree(first + n)));
    if (free.every(Boolean)) return first;
  }
}

const TYPES: Record<string, string> = {
  "": "text/html",
  ".html": "text/html",
  ".js": "text/javascript",
  ".css": "text/css",
  ".wasm": "application/wasm",
  ".svg": "image/svg+xml",
  ".png": "image/png",
  ".json": "application/json",
  ".webmanifest": "application/manifest+json",
};

/** The built app as files under `folder`, which ends in a slash. */
export function appFiles(folder: string): Record<string, Buffer> {
  const names = readdirSync(DIST, { recursive: true, encoding: "utf8" }).filter((name) =>
    statSync(join(DIST, name)).isFile(),
  );
  return Object.fromEntries(
    names.map((name) => [folder + name.replace("index.html", ""), readFileSync(join(DIST, name))]),
  );
}

/** Serves these files gzipped, as an ordinary static host does, or as brotli where it is given a `.br` too. */
export async function host(files: Record<string, Buffer | string>) {
  const zipped = new Map(Object.entries(files).map(([path, bytes]) => [path, gzipSync(bytes, { level: 9 })]));
  const server = createServer(({ url = "" }, response) => {
    if (!zipped.has(url)) return response.writeHead(404).end();
    const brotli = files[`${url}.br`];
    response.writeHead(200, {
      "content-type": TYPES[url.endsWith("/") ? "" : extname(url)],
      "content-encoding": brotli ? "br" : "gzip",
      "cache-control": url.includes("/assets/") ? "max-age=31536000, immutable" : "no-cache",
      "access-control-allow-origin": "*",
    });
    response.end(brotli ?? zipped.get(url));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  return {
    url: `http://127.0.0.1:${(server.address() as AddressInfo).port}`,
    stop: () => server.close().closeAllConnections(),
  };
}
