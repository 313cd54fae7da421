// A journalist explores a schema that is not Openhand's, past a server that hides rows.

import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { expect, type Page } from "@playwright/test";
import { runSql, startCluster } from "../../app/test/cluster";
import { saved, test } from "../../app/test/phone";
import { troth } from "../../testing/troth";
import { expectVerified, follow, HOSTILE, inspect, serveConsole } from "./console";

const ODD_NAME = `<b id=injected>"x" $1 #?&`;
const ODD = `"${ODD_NAME.replaceAll('"', '""')}"`;
const SCHEMA = `
  CREATE TABLE credits (
    project TEXT, serial BIGINT, issued DATE NOT NULL, tonnes NUMERIC(12, 2) NOT NULL, note TEXT, PRIMARY KEY (project, serial)
  );
  COMMENT ON TABLE credits IS 'Carbon credits that the registries have issued';
  CREATE TABLE ${ODD} (${ODD} BYTEA, at TIMESTAMPTZ, "=cmd" TEXT, PRIMARY KEY (${ODD}, at));`;

const PROJECTS = ["Cookstoves", "Mangroves", "Solar", "Wind"];
const credits = Array.from({ length: 1100 }, (_, n) => ({
  project: PROJECTS[n % 4],
  serial: n,
  issued: `2026-${`${1 + (n % 12)}`.padStart(2, "0")}-01`,
  tonnes: `${10 * (n % 4) + (n % 7)}.25`,
  note: n === 0 ? HOSTILE : null,
}));

let [dir, url] = ["", ""];
let stop: () => Promise<unknown>;

test.beforeAll(async () => {
  const cluster = await startCluster([{ text: SCHEMA }], { credits }, ["--liar", "0=omitting"]);
  const site = await serveConsole(join(cluster.dir, "net/network.json"));
  [dir, url, stop] = [cluster.dir, site.url, () => Promise.all([site.stop(), cluster.stop()])];
});
test.afterAll(() => stop());

const rows = (page: Page) => page.locator(".grid tbody tr");

async function ask(page: Page, query: string) {
  await page.getByLabel("Query").fill(query);
  await page.keyboard.press("Control+Enter");
}

test("a journalist browses tables and their history, and saves answers", async ({ page }) => {
  await runSql(dir, "UPDATE credits SET tonnes = 99 WHERE project = 'Cookstoves' AND serial = 0", 3);
  await runSql(dir, `INSERT INTO ${ODD} VALUES ('\\x00ff', '2026-01-02T03:04:05.000006Z', '@SUM(1)')`, 3);
  await page.goto(url);
  await follow(page, "credits");
  await expect(rows(page).first()).toContainText(`99.00${HOSTILE}`);
  await expect(page.getByText("The table has 1,100 rows.")).toBeVisible();
  await inspect(page, "table");
  await follow(page, "Next page");
  await expect(rows(page).first().locator("td").nth(1)).toHaveText("200");
  await page.goBack();
  await rows(page).filter({ hasText: HOSTILE }).getByRole("link").press("Enter");
  await expect(rows(page)).toHaveText([/member 3Current.*99\.00/, /At the founding.*member 3.*0\.25/]);
  await follow(page, "At the founding");
  await expect(rows(page).first()).toContainText(`0.25${HOSTILE}`);

  await follow(page, "Tables");
  await follow(page, ODD_NAME);
  await expect(rows(page)).toHaveCount(1);
  expect(readFileSync(await saved(page, "Save as CSV"), "utf8")).toBe(
    `\ufeff${ODD},at,'=cmd\r\n\\x00ff,2026-01-02T03:04:05.000006Z,"=""@SUM(1)"""\r\n`,
  );
  await rows(page).getByRole("link").press("Enter");
  await expect(rows(page)).toHaveText([/member 3Current\\x00ff/]);
  await follow(page, "Structure");
  await expect(rows(page).first()).toContainText(ODD_NAME);
  await expect(page.locator("#injected")).toHaveCount(0);

  await follow(page, "SQL");
  await ask(page, "DELETE FROM credits");
  await expect(page.getByRole("alert")).toContainText("takes only queries");
  await ask(page, "SELECT * FROM credits");
  await expect(page.getByRole("alert")).toContainText("more than these 1,000 rows");
  expect(readFileSync(await saved(page, "Save as CSV"), "utf8").split("\r\n")).toHaveLength(1102);

  const query = "SELECT project, sum(tonnes) AS tonnes FROM credits GROUP BY project ORDER BY tonnes DESC";
  await ask(page, query);
  await expect(page.locator(".bar-chart bdi")).toHaveText(PROJECTS.toReversed());
  await page.reload();
  await expectVerified(page);
  await inspect(page, "sql");
  const proof = await saved(page, "Save the proof");
  const verified = await troth("verify", proof, "--network", join(dir, "net/network.json"), "--format", "csv");
  expect(verified.trim().split(/\r?\n/).slice(1)).toEqual(await runSql(dir, query, 0));

  await follow(page, "Network");
  await expect(page.locator(".unproven")).toContainText(/Not verified.*Ready/);
  await expect(page.getByRole("region", { name: "Quotas" }).locator("tbody tr")).toHaveCount(40);
  await inspect(page, "network");
});

test("a proposal's words give away letters that cannot be told by sight", async ({ page }) => {
  const checks = ["note <> 'a\u200bb'", "note <> 's\u0435cret'", "note <> 'secret'"];
  const changes = checks.map((check, n) => `ALTER TABLE credits ADD CONSTRAINT c${n} CHECK (${check});`);
  await runSql(dir, `PROPOSE 'Tidy' AS $$ ${changes.join("")} $$`, 3);
  await page.goto(`${url}#/proposals`);
  await follow(page, "Tidy");
  await expect(page.locator(".changes li")).toHaveText([/'a\\u\{200b\}b'/, /'s\\u\{435\}cret'/, /^(?!.*codes)/s]);
  await inspect(page, "special-letters");
});

test("a lying server is caught, and nothing of its reply is shown", async ({ page }) => {
  const file = JSON.parse(readFileSync(join(dir, "net/liars.json"), "utf8"));
  const lying = join(dir, "lying.json");
  // Every address leads to the liar, so the page must hear the lie.
  writeFileSync(lying, JSON.stringify({ ...file, servers: file.servers.map(() => file.servers[0]) }));
  const site = await serveConsole(lying);
  try {
    await page.goto(`${site.url}#/sql?q=SELECT * FROM credits WHERE project = 'Wind' AND serial < 20`);
    await expect(page.getByText(/Server \d lied/).first()).toBeVisible();
    await expect(page.getByText("Nothing could be verified")).toBeVisible();
    await expect(page.locator(".grid, .stamp.current")).toHaveCount(0);

    writeFileSync(lying, JSON.stringify(file));
    await page.reload();
    await expect(rows(page)).toHaveCount(5);
  } finally {
    await site.stop();
  }
});
