// A donor's answers come from the first part of the core alone. If these fail, see crates/wasm/README.md.

import { readFileSync } from "node:fs";
import { expect } from "@playwright/test";
import { servePackage } from "../../testing/site";
import { appFiles, host } from "./host";
import { expectChecked, file, installed, site, test } from "./phone";

declare const troth: typeof import("troth");

const REST = /\/rest[\w-]*\.wasm$/;

const PAYMENTS = "FROM entries WHERE fund = 7 AND kind = 'payment'";
const IN_MARCH = "at >= '2026-03-01' AND at < '2026-04-01'";
const DONORS_QUERIES = [
  `SELECT *, count(*) OVER (), sum(amount) OVER () ${PAYMENTS} AND month(at) = '2026-03-01' AND amount > 100000
   ORDER BY amount DESC LIMIT 100`,
  "SELECT * FROM entries WHERE party = 77 ORDER BY at DESC LIMIT 100",
  `SELECT * ${PAYMENTS} AND amount > 10000 AND ${IN_MARCH} ORDER BY at DESC, id DESC LIMIT 100`,
  `SELECT count(*), sum(amount) ${PAYMENTS} AND year(at) = '2026-01-01'`,
  `SELECT count(*), min(amount), max(amount) ${PAYMENTS} AND at BETWEEN '2026-01-01' AND '2026-12-31'::timestamptz`,
  "SELECT * FROM entries WHERE id = 2004",
  `SELECT * ${PAYMENTS} AND amount > 100000 AND ${IN_MARCH}`,
];

test("a donor's queries need no more than the first download, also past a liar", async ({ browser }) => {
  const sdk = await servePackage();
  const page = await sdk.open(browser);
  await page.route(REST, (route) => route.abort());
  const lies = await page.evaluate(
    async ({ network, queries }) => {
      const phone = await troth.connect(network);
      let lies = 0;
      for (const text of queries) {
        phone.prefer(0);
        const { warrant } = await phone.query(troth.sql.raw(text));
        lies += warrant.failures.filter(({ lied }) => lied).length;
      }
      return lies;
    },
    { network: readFileSync(file("net/liars.json"), "utf8"), queries: DONORS_QUERIES },
  );
  expect(lies).toBeGreaterThan(0);
  await page.close();
  sdk.stop();
});

test.describe("on a first visit", () => {
  // The service worker fetches every file once the first answer is shown.
  test.use({ serviceWorkers: "block" });

  const filter = "kind=payment&over=1,000&upto=2000&since=2026-03-01&until=2026-03-31";
  for (const view of ["", "#/fund/7", `#/fund/7?${filter}`, "#/gifts?donor=77", "#/entry/2004"]) {
    test(`the view /${view} needs no more than the first download`, async ({ page }) => {
      const fetched: string[] = [];
      page.on("request", (request) => fetched.push(request.url()));
      await page.goto(`${site}/lying/${view}`);
      await expectChecked(page);
      expect(fetched.filter((url) => url.endsWith(".wasm"))).toEqual([expect.stringContaining("core_bg")]);
    });
  }
});

test("with the app's host gone, the verifier's worker gets the rest from the service worker", async ({ page }) => {
  const files = appFiles("/");
  const own = await host({ ...files, "/network.json": readFileSync(file("net/network.json")) });
  await page.goto(own.url);
  await installed(page);
  own.stop();
  await (await page.context().newCDPSession(page)).send("Network.clearBrowserCache");
  // It waits for the file, as the core does when it reaches deferred code in the middle of a query.
  const download = (path: string) => {
    const request = new XMLHttpRequest();
    request.open("GET", path, false);
    request.responseType = "arraybuffer";
    request.send();
    return request.response.byteLength;
  };
  const path = Object.keys(files).find((path) => REST.test(path)) ?? "";
  expect(await page.workers()[0]?.evaluate(download, path)).toBe(files[path]?.length);
});
