// What the console shows is what is so, and what an approver reads is what happens.

import { readFileSync, writeFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { expect, type Page } from "@playwright/test";
import { generateKey, provePossession } from "troth";
import { type OwnNetwork, startNetwork } from "../../app/test/cluster";
import { enter, saved, test } from "../../app/test/phone";
import { membersOf } from "../../app/test/proposals";
import { run, TROTH, troth } from "../../testing/troth";
import { expectVerified, follow, inspect, serveConsole } from "./console";

const SCHEMA = `
  CREATE TABLE gifts (id BIGINT PRIMARY KEY, party BIGINT NOT NULL, memo TEXT NOT NULL);
  CREATE TABLE people (id BIGINT PRIMARY KEY, name TEXT NOT NULL, alias TEXT NOT NULL);
  CREATE VIEW amounts AS SELECT id FROM gifts;`;
const TABLES = {
  gifts: Array.from({ length: 150 }, (_, id) => ({ id, party: id < 2 ? 777 : 1, memo: `Memo ${id}` })),
  people: [{ id: 1, name: "Amina", alias: "Ami" }],
};

let net: OwnNetwork;
let members: Awaited<ReturnType<typeof membersOf>>;
let site: Awaited<ReturnType<typeof serveConsole>>;

test.describe.configure({ mode: "parallel" });
test.beforeEach(async () => {
  net = await startNetwork([{ text: SCHEMA }], TABLES);
  [members, site] = [await membersOf(net.file), await serveConsole(net.file)];
});
test.afterEach(() => Promise.all([site.stop(), net.stop()]));

const cells = (page: Page) => page.locator(".grid tbody tr").first().locator("td");
const shownByCommand = (id: string) =>
  troth("proposal", "show", id, "--network", net.file, "--home", join(dirname(net.file), "reader"));

async function openKey(page: Page, file: string) {
  await page.goto(`${site.url}#/key`);
  await page.getByLabel("Open a key file").setInputFiles(file);
}

async function newKey(member: number) {
  const [key, network] = [await generateKey(), JSON.parse(readFileSync(net.file, "utf8")).id];
  return { key: key.publicKey, proof: await provePossession(key, network, BigInt(member)) };
}

async function grant(member: number, name: string, scope: string) {
  const { key, proof } = await newKey(member);
  await net.sql(`GRANT KEY '${key}' TO '${name}' WITH PROOF '${proof}' ${scope}`, member);
}

test("approvers read the rule of an erasure, and the rows that it then empties", async ({ page }) => {
  await net.sql("UPDATE gifts SET party = 778 WHERE id = 1", 0);
  const id = await members.propose("ERASE memo FROM gifts WHERE party = 777");
  await page.goto(`${site.url}#/proposal/${id}`);
  const words =
    /every version of each row that has ever met this condition.*Today that is 2 rows.*id "1", although.*id "0"/s;
  await expect(page.locator("main")).toContainText(words);
  expect(await shownByCommand(id)).toMatch(words);
  await inspect(page, "erasure");
  await members.pass(id);
  expect(await net.sql("SELECT id FROM gifts WHERE erased_at(memo) IS NOT NULL ORDER BY id", 0)).toEqual(["0", "1"]);
});

test("an erasure is named as the renames before it leave its column, and its words then stay", async ({ page }) => {
  const swap = await members.propose(`ERASE name FROM people WHERE id = 1;
    ALTER TABLE people RENAME name TO old_name; ALTER TABLE people RENAME alias TO name`);
  await page.goto(`${site.url}#/proposal/${swap}`);
  await expect(page.locator(".changes li").last()).toContainText("Erase old_name from the rows of people");
  const words = await page.locator(".changes li").allTextContents();
  await members.pass(swap);
  expect(await net.sql("SELECT erased_at(old_name) IS NOT NULL, name FROM people", 0)).toEqual(["true,Ami"]);

  // Its column has marks already, so this proposal does not change the schema.
  const plain = await members.propose("ERASE old_name FROM people WHERE id = 1");
  await members.pass(plain);
  await members.enact("ALTER TABLE people RENAME old_name TO gone; ALTER TABLE people RENAME TO folk");
  await page.reload();
  await expect(page.locator(".changes li")).toHaveText(words);
  for (const id of [swap, plain]) expect(await shownByCommand(id)).toContain("Erase old_name from the rows of people");
});

test("a key's new limits keep its tables and its right to erase, also after a rename", async ({ page }) => {
  await grant(3, "\u0410na", "FOR INSERT ON gifts FOR ERASE ON people");
  await members.enact("ALTER TABLE gifts RENAME TO presents");
  await openKey(page, members.keyFile(3));
  await follow(page, "Staff");
  await enter(page, "Change its limits");
  await page.getByLabel("It may").selectOption({ label: "Add and change rows" });
  await inspect(page, "limits");
  await enter(page, "Save the limits");
  await expect(page.getByRole("dialog")).toHaveCount(0);
  const [privileges = ""] = await net.sql("SELECT privileges FROM troth_key_scopes WHERE member = 3", 0);
  expect(privileges.replaceAll('"', "").split(", ").sort()).toEqual([
    "ERASE ON people",
    "INSERT ON presents",
    "UPDATE ON presents",
  ]);

  await enter(page, "Change its limits");
  await page.getByLabel("It may").selectOption({ label: "Add rows" });
  await page.getByLabel("presents").uncheck();
  await enter(page, "Save the limits");
  await expect(page.getByText("Tick either some tables or every table")).toBeVisible();
  await expect(page.getByRole("dialog")).toContainText("\\u{410}na");
});

test("a staff key needs a name, and a day of expiry that has not begun", async ({ page }) => {
  const { key, proof } = await newKey(3);
  await openKey(page, members.keyFile(3));
  await follow(page, "Staff");
  await enter(page, "Authorise a phone");
  await page.getByLabel("Or paste the link").fill(`https://app.example/#/authorise/${key}?charity=3&proof=${proof}`);
  await enter(page, "Go on");
  await page.getByLabel("Whose phone").fill("  ");
  await enter(page, "Authorise it");
  await expect(page.getByText("Write whose phone it is")).toBeVisible();
  await page.getByLabel("Whose phone").fill("Ana");
  await page.getByLabel("Expires on").fill((await net.sql("SELECT CURRENT_DATE", 0))[0] ?? "");
  await enter(page, "Authorise it");
  await expect(page.getByText("which has passed")).toBeVisible();
});

test("a key that is locked or forgotten in one tab signs in no other", async ({ page, context }) => {
  const [file, passphraseFile] = ["locked.key", "passphrase"].map((name) => join(dirname(net.file), name)) as [
    string,
    string,
  ];
  writeFileSync(passphraseFile, "five random words here\n");
  await run(TROTH, ["key", "encrypt", members.keyFile(3), file], {
    ...process.env,
    TROTH_PASSPHRASE_FILE: passphraseFile,
  });
  async function unlock(tab: Page) {
    await tab.getByLabel("Passphrase", { exact: true }).fill("five random words here");
    await tab.keyboard.press("Enter");
  }
  const [id, other] = [await members.propose("ALTER TABLE gifts ADD COLUMN goal BIGINT"), await context.newPage()];
  const approve = other.getByRole("button", { name: "Approve as member 3" });
  await openKey(page, file);
  await unlock(page);
  await expect(page.getByRole("button", { name: "Lock", exact: true })).toBeVisible();
  await other.goto(`${site.url}#/proposal/${id}`);
  await unlock(other);
  await expect(approve).toBeVisible();
  await page.getByRole("button", { name: "Lock", exact: true }).press("Enter");
  await expect(other.getByText("Unlock your key to approve it")).toBeVisible();

  await unlock(other);
  await expect(approve).toBeVisible();
  await enter(page, "Forget");
  await enter(page, "I have its file");
  await expect(other.getByText("open a member's own key")).toBeVisible();
});

test("open pages follow an erasure and a rename, and mark the erased value", async ({ page, context }) => {
  const [history, query, lookAlike] = [await context.newPage(), await context.newPage(), "B\u043e"];
  await net.sql(`INSERT INTO people VALUES (2, '', '${lookAlike}')`, 0);
  await page.goto(`${site.url}#/table?name=people`);
  await history.goto(`${site.url}#/table?name=people&tab=history`);
  await query.goto(`${site.url}#/sql?q=SELECT name, alias FROM people`);
  for (const tab of [page, history, query]) await expect(tab.locator(".grid")).toContainText("Amina");
  await members.enact("ERASE name FROM people WHERE id = 1; ALTER TABLE people RENAME alias TO nickname");

  await expect(cells(page)).toHaveText(["1", /^Erased on .* UTC$/, "Ami", "History"]);
  await expect(page.locator(".grid tbody tr").last().locator("td")).toHaveText([
    "2",
    "",
    /special letters.*B\\u\{43e\}/,
    "History",
  ]);
  await expect(history.locator(".grid")).toContainText(/nickname.*Erased on/);
  await expect(query.getByRole("alert")).toContainText("alias");
  await expect(query.locator("main")).not.toContainText("Amina");
  await inspect(page, "erased-rows");
  expect(readFileSync(await saved(page, "Save as CSV"), "utf8")).toMatch(
    /id,name,nickname,name_erased_at\r\n1,,Ami,\d{4}-/,
  );
  await query.goto(`${site.url}#/sql?q=SELECT name FROM people`);
  await expect(query.getByText("An erased value reads as empty here")).toBeVisible();
});

test("an erased column whose name leaves no room for its mark's is shown and saved", async ({ page }) => {
  const long = "é".repeat(27);
  await members.enact(`ALTER TABLE people RENAME name TO "${long}"`);
  await members.enact(`ERASE "${long}" FROM people WHERE id = 1`);
  await page.goto(`${site.url}#/table?name=people`);
  await expect(cells(page)).toHaveText(["1", /^Erased on .* UTC$/, "Ami", "History"]);
  expect(readFileSync(await saved(page, "Save as CSV"), "utf8")).toMatch(/,alias,erased_at_2\r\n1,,Ami,\d{4}-/);
  await page.goto(`${site.url}#/table?name=people&tab=history`);
  await expect(page.locator(".grid")).toContainText(/Erased on/);
});

test("a page that was opened in an outage recovers by itself", async ({ page, context }) => {
  await page.goto(`${site.url}#/key`);
  await expect(page.getByRole("heading", { name: "Your key" })).toBeVisible();
  await context.setOffline(true);
  await follow(page, "Tables");
  await expect(page.getByText("Nothing could be verified")).toBeVisible({ timeout: 60_000 });
  await context.setOffline(false);
  await expectVerified(page);
});

test("a view's card leads to all its rows", async ({ page }) => {
  await page.goto(site.url);
  await follow(page, "amounts");
  await expect(page.getByText("The answer has 150 rows, and is complete")).toBeVisible();
});

test("approvers are warned of an index that leaves no capacity, and what it blocks is not called ready", async ({
  page,
}) => {
  const admission = await members.propose(`ADD MEMBER 40 KEY '${(await newKey(40)).key}' QUOTA 1 MB PLUS 1 MB PER DAY`);
  await members.approve(admission);
  const wide = await members.propose("CREATE TABLE tags (name TEXT PRIMARY KEY)");
  await page.goto(`${site.url}#/proposal/${wide}`);
  await expect(page.getByRole("alert")).toContainText(/No member can then be admitted.*SET CAPACITY/);
  expect(await shownByCommand(wide)).toContain("No member can then be admitted");
  await page.goto(`${site.url}#/proposal/${admission}`);
  await expect(page.getByText("Ready to enact")).toBeVisible();
  await members.pass(wide);
  await expect(page.getByText(/It cannot be enacted while the quotas would need/)).toBeVisible();
  await expect(page.getByText("Ready to enact")).toHaveCount(0);
  await expect(net.sql(`ENACT '${admission}'`, 0)).rejects.toThrow();
});

test("an approval that was sent in an outage gets one piece of advice", async ({ page }) => {
  const id = await members.propose("ALTER TABLE gifts ADD COLUMN goal BIGINT");
  await openKey(page, members.keyFile(3));
  await page.goto(`${site.url}#/proposal/${id}`);
  await expect(page.getByRole("button", { name: "Approve as member 3" })).toBeVisible();
  await page.context().route(/\/(submit|transactions)/, (route) => route.abort());
  await enter(page, "Approve as member 3");
  await expect(page.getByText(/do not repeat it yet/i)).toHaveCount(1, { timeout: 120_000 });
  await expect(page.locator(".alerts")).toContainText("Do not repeat it yet");
  await expect(page.locator(".problem")).toContainText("The notice at the top");
});
