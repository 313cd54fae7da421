// The built package, served to Chromium as it is.

import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import type { Browser, Page } from "playwright-core";
import { ROOT } from "./troth.js";

export async function servePackage() {
  const site = createServer(({ url = "/" }, response) => {
    if (!/^\/(dist|core)\/[\w.-]+$/.test(url)) {
      const policy = url === "/no-workers" ? { "content-security-policy": "worker-src 'none'" } : {};
      return response.writeHead(200, { "content-type": "text/html", ...policy }).end();
    }
    response.writeHead(200, { "content-type": url.endsWith(".wasm") ? "application/wasm" : "text/javascript" });
    response.end(readFileSync(join(ROOT, "js/troth", url)));
  });
  await once(site.listen(0, "127.0.0.1"), "listening");
  return {
    /** Opens a page with empty storage, in which the package is `window.troth`. */
    async open(browser: Browser, path = "/"): Promise<Page> {
      const page = await browser.newPage();
      await page.goto(`http://127.0.0.1:${(site.address() as AddressInfo).port}${path}`);
      await page.addScriptTag({ type: "module", content: 'window.troth = await import("/dist/browser.js")' });
      await page.waitForFunction("window.troth");
      return page;
    },
    stop: () => site.close().closeAllConnections(),
  };
}
