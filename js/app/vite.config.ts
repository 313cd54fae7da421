import { createHash } from "node:crypto";
import { readdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { brotliCompressSync } from "node:zlib";
import { defineConfig, type Plugin } from "vite";

export default defineConfig({
  base: "./",
  build: {
    target: "es2022",
    assetsInlineLimit: 0,
    modulePreload: { polyfill: false },
    // Has Chromium compile the script as it arrives, and keep the result, in place of one function at a time.
    rolldownOptions: { output: { postBanner: "//# allFunctionsCalledOnLoad" } },
  },
  plugins: [preloadWasm(), serviceWorker(), compressWasm()],
});

/** The wasm's first part is most of a first visit, so it must not wait for the script that names it. */
function preloadWasm(): Plugin {
  return {
    name: "preload-wasm",
    transformIndexHtml: (_, { bundle = {} }) =>
      Object.keys(bundle)
        .filter((file) => /core_bg.*\.wasm$/.test(file))
        .map((file) => ({
          tag: "link",
          attrs: { rel: "preload", as: "fetch", href: `./${file}`, crossorigin: true },
          injectTo: "head",
        })),
  };
}

/** Writes the worker with the list of the built files, and a version that changes when any of them does. */
function serviceWorker(): Plugin {
  return {
    name: "service-worker",
    writeBundle({ dir = "" }, bundle) {
      const files = [...Object.keys(bundle), ...readdirSync(new URL("public", import.meta.url))].sort();
      const hash = createHash("sha256");
      for (const file of files) hash.update(readFileSync(join(dir, file)));
      const build = JSON.stringify({ version: hash.digest("hex").slice(0, 16), files });
      const worker = readFileSync(new URL("src/worker.js", import.meta.url));
      writeFileSync(join(dir, "worker.js"), `const BUILD = ${build};\n${worker}`);
    },
  };
}

/** Brotli at its best saves a sixth more than a host can as it serves, but takes over a second. */
function compressWasm(): Plugin {
  return {
    name: "compress-wasm",
    writeBundle({ dir = "" }, bundle) {
      for (const file of Object.keys(bundle).filter((file) => file.endsWith(".wasm"))) {
        writeFileSync(join(dir, `${file}.br`), brotliCompressSync(readFileSync(join(dir, file))));
      }
    },
  };
}
