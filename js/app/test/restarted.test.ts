// A donor who comes to a network that has restarted from a backup.

import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { expect } from "@playwright/test";
import { freePorts, ROOT, startTroth, troth } from "../../testing/troth";
import { runSql } from "./cluster";
import { appFiles, host } from "./host";
import { enter, test } from "./phone";

test("news that is dismissed after a visit's end does not end a fund's notices", async ({ page }) => {
  const dir = mkdtempSync(join(tmpdir(), "openhand-"));
  const [file, server, backup] = ["net/network.json", "net/server-0", "backup"].map((name) => join(dir, name)) as [
    string,
    string,
    string,
  ];
  const schema = join(ROOT, "examples/openhand/schema.sql");
  await troth("cluster", "init", join(dir, "net"), "--schema", schema, "--server", `127.0.0.1:${await freePorts()}`);
  let running = await startTroth(["serve", server], /./);
  const site = await host({ ...appFiles("/"), "/network.json": readFileSync(file) });
  async function give(id: number) {
    // The command's home would remember the first history.
    rmSync(join(dir, "home"), { recursive: true, force: true });
    await runSql(
      dir,
      `INSERT INTO entries (id, charity, fund, kind, amount, at) VALUES (${id}, 0, 7, 'donation', 5, now())`,
      0,
    );
  }
  try {
    await runSql(dir, "INSERT INTO funds (id, charity) VALUES (7, 0)", 0);
    await troth("backup", "take", backup, "--network", file);
    await running.stop();
    rmSync(join(server, "data"), { recursive: true });
    await troth("backup", "restore", "--lose-later-writes", backup, server);
    running = await startTroth(["serve", server], /as history/);

    const news = page.locator(".news");
    await give(1);
    await page.goto(`${site.url}/#/fund/7`);
    await enter(page, "Follow this fund");
    await give(2);
    await expect(news).toContainText("1 new entry");
    await page.goto("about:blank");
    await give(3);
    await page.goto(`${site.url}/#/gifts`);
    await expect(news).toContainText("2 new entries");
    await enter(page, "Dismiss the news");
    await page.reload();
    await give(4);
    await expect(news).toContainText("1 new entry");
    await expect(news).not.toContainText("cannot be checked");
  } finally {
    site.stop();
    await running.stop();
    rmSync(dir, { recursive: true });
  }
});
