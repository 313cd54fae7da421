// A charity is admitted, and its manager authorises and revokes a phone, all in browsers.

import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { expect, type Page } from "@playwright/test";
import { connect, importKey, memoryStorage, sql } from "troth";
import { proposing } from "troth/governance";
import { runSql, startCluster } from "../../app/test/cluster";
import { makeKey, record, slip } from "../../app/test/desk";
import { appFiles, host } from "../../app/test/host";
import { enter, saved, test } from "../../app/test/phone";
import { run, TROTH, troth } from "../../testing/troth";
import { follow, HOSTILE, inspect, PHONE, serveConsole } from "./console";

const PASSPHRASE = " five naïve 米 words here ";

/** A local cluster has 40 members. Three stay, so that all can vote by hand. */
async function startConsortium() {
  const funds = [{ id: 1, charity: 40, name: "Clean Rivers" }];
  const cluster = await startCluster(["schema"], { funds });
  const network = join(cluster.dir, "net/network.json");
  const keyFile = (member: number) => join(cluster.dir, `net/keys/charity-${member}.key`);
  const client = await connect(readFileSync(network, "utf8"), { storage: memoryStorage() });
  const numbers = (from: number, to: number) => Array.from({ length: to - from }, (_, n) => from + n);
  const keys = await Promise.all(numbers(0, 40).map((n) => importKey(readFileSync(keyFile(n), "utf8"))));
  for (const [from, to] of [
    [20, 40],
    [3, 20],
  ] as const) {
    const [proposer, drops] = [keys[0] as (typeof keys)[0], numbers(from, to).map((n) => `DROP MEMBER ${n};`)];
    const outcome = await client.write(proposer, proposing("Fewer", drops.join("")));
    const id = outcome.status === "committed" ? `${outcome.proposal}` : "";
    await Promise.all(keys.slice(0, to).map((key) => client.write(key, sql`APPROVE ${id}`)));
    expect((await client.write(proposer, sql`ENACT ${id}`)).status).toBe("committed");
  }
  return { ...cluster, network, keyFile };
}

async function unlock(page: Page, passphrase: string) {
  await page.getByLabel("Passphrase", { exact: true }).fill(passphrase);
  await page.keyboard.press("Enter");
}

test("a charity is admitted, and its manager authorises a phone and then revokes it", async ({ page, browser }) => {
  const { dir, network, keyFile, stop } = await startConsortium();
  const site = await serveConsole(network);
  const app = await host({ ...appFiles("/"), "/network.json": readFileSync(network) });
  const [member, phone] = [await browser.newPage(), await browser.newPage({ viewport: PHONE })];
  const [manager, passphraseFile, sent] = [page, join(dir, "passphrase"), [] as string[]];
  const withPassphrase = (...args: string[]) =>
    run(TROTH, args, { ...process.env, TROTH_PASSPHRASE_FILE: passphraseFile });
  writeFileSync(passphraseFile, `${PASSPHRASE}\n`);
  page.context().on("request", (one) => sent.push(one.url(), one.postDataBuffer()?.toString("hex") ?? ""));
  try {
    const { publicKey, file } = await test.step("the newcomer's manager makes a key", async () => {
      await manager.goto(`${site.url}#/key`);
      await manager.getByText("Make a key for a new member").press("Enter");
      await manager.getByLabel("New passphrase").fill(PASSPHRASE);
      await manager.getByLabel("The same again").fill(PASSPHRASE);
      const file = await saved(manager, "Make the key");
      await expect(manager.getByText("Public key")).toHaveCount(0);
      await manager.getByLabel("Open the saved file").setInputFiles(file);
      await unlock(manager, PASSPHRASE.trim());
      await expect(manager.getByText("That is not this key's passphrase")).toBeVisible();
      await unlock(manager, PASSPHRASE);
      await expect(manager.getByText("No member has this key")).toBeVisible();
      await inspect(manager, "key");
      const publicKey = await manager.locator("main .hex").innerText();
      expect((await withPassphrase("key", "show", file)).trim()).toBe(publicKey.replaceAll(" ", ""));
      return { publicKey, file };
    });

    await test.step("a secretary proposes it", async () => {
      await member.goto(`${site.url}#/proposals`);
      await follow(member, "Propose a change");
      await member.getByLabel("Open a key file").setInputFiles(keyFile(0));
      await member.getByLabel("Title").fill(HOSTILE);
      await member.getByLabel("Its public key").fill(publicKey);
      await expect(member.getByLabel("Its number")).toHaveValue("40");
      await enter(member, "Review");
      await expect(member.getByRole("dialog")).toContainText("Admit member 40, which gets a vote.");
      await enter(member, "Propose it");
      await expect(member.getByText("It has 0 of the 3 approvals")).toBeVisible();
      await expect(member.locator("blockquote bdi")).toHaveText(HOSTILE);
      const id = member.url().slice(-64);
      const shown = await troth("proposal", "show", id, "--network", network, "--home", dir, "--format", "json");
      await expect(member.locator(".changes li")).toHaveText(JSON.parse(shown).changes);
      await enter(member, "Approve as member 0");
      await expect(member.getByText("It has 1 of the 3 approvals")).toBeVisible();
    });

    await test.step("the others find it waiting, and approve it", async () => {
      const encrypted = join(dir, "encrypted.key");
      await withPassphrase("key", "encrypt", keyFile(2), encrypted);
      for (const n of [1, 2]) {
        await follow(member, /^Member \d$/);
        await member.getByLabel("Open a key file").setInputFiles(n === 1 ? keyFile(1) : encrypted);
        if (n === 2) await unlock(member, PASSPHRASE.normalize("NFD"));
        await expect(member.getByText(`This is the own key of member ${n}`)).toBeVisible();
        await follow(member, /Proposals\s*1\s*waiting for you/);
        await follow(member, "Waits for you");
        await expect(member.getByRole("button", { name: `Approve as member ${n}` })).toBeVisible();
        if (n === 2) await inspect(member, "proposal");
        await enter(member, `Approve as member ${n}`);
        await expect(member.getByText(`It has ${n + 1} of the 3 approvals`)).toBeVisible();
      }
      await enter(member, "Enact it");
      await expect(member.getByText(/It was enacted at/)).toBeVisible();
    });

    await test.step("the manager authorises a phone by its code, and the phone records a payment", async () => {
      await phone.goto(`${app.url}/#/staff`);
      const { link } = await makeKey(phone, 40);
      await expect(phone.locator(".qr path")).toHaveAttribute("d", /M/);
      await phone.locator(".qr").evaluate((code) => code.scrollIntoView({ block: "center" }));
      const buffer = await phone.screenshot();

      await manager.goto(`${site.url}#/staff`);
      await manager.reload();
      await unlock(manager, PASSPHRASE);
      await enter(manager, "Authorise a phone");
      await manager.getByLabel("Or paste the link").fill(link.replace("charity=40", "charity=1"));
      await manager.keyboard.press("Enter");
      await expect(manager.getByText("This phone asks to write for member 1")).toBeVisible();
      await manager
        .getByLabel("picture of the code")
        .setInputFiles({ name: "code.png", mimeType: "image/png", buffer });
      await manager.getByLabel("Whose phone").fill(HOSTILE);
      await manager.getByLabel("entries").press("Space");
      await enter(manager, "Authorise it");
      await expect(manager.getByRole("list", { name: "Keys", exact: true })).toContainText("INSERT ON entries");

      await enter(manager, "Change its limits");
      await manager.getByLabel("New expiry").fill("2099-01-01");
      await manager.getByLabel("Share of the quota").fill("10");
      await enter(manager, "Save the limits");
      await expect(manager.getByRole("dialog")).toHaveCount(0);
      await expect(manager.locator("main li")).toContainText(/INSERT ON entries.*1 January 2099.*10%/);
      await expect(manager.locator("main li .name")).toHaveText(HOSTILE);
      await inspect(manager, "staff");

      await record(phone, "payment", "42", "Filters");
      await expect(slip(phone, "Filters")).toContainText("Saved");
    });

    await test.step("the manager revokes it without having it", async () => {
      await enter(manager, "Revoke");
      await enter(manager, "Revoke it");
      await expect(manager.getByRole("list", { name: "Revoked keys" })).toContainText(HOSTILE);
      await record(phone, "payment", "666", "By a thief");
      await expect(slip(phone, "By a thief")).toContainText(/Refused.*revoked/);
      expect(await runSql(dir, "SELECT charity, amount, memo FROM entries", 0)).toEqual(["40,4200,Filters"]);
    });

    await test.step("the manager's secret was neither stored nor sent", async () => {
      await withPassphrase("key", "decrypt", file, join(dir, "plain.key"));
      const secret = readFileSync(join(dir, "plain.key"), "utf8").trim();
      const stored = await manager.evaluate(() => JSON.stringify([localStorage, sessionStorage]));
      expect(sent.join()).toContain(publicKey.replaceAll(" ", ""));
      for (const text of [secret, PASSPHRASE.trim()]) expect(stored + sent.join()).not.toContain(text);
    });
  } finally {
    await Promise.all([member.close(), phone.close(), site.stop(), app.stop()]);
    await stop();
  }
});
