// A plain host of static files.

import { once } from "node:events";
import { readdirSync, readFileSync, statSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { extname, join } from "node:path";
import { fileURLToPath } from "node:url";
import { gzipSync } from "node:zlib";

const beside = (path: string) => fileURLToPath(new URL(path, import.meta.url));
export const DIST = beside("../dist");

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
