// A donor who follows a fund hears of each change once.

import { expect, type Page } from "@playwright/test";
import { type OwnNetwork, startNetwork } from "./cluster";
import { expectChecked, installed, look, test } from "./phone";

let net: OwnNetwork;

test.describe.configure({ mode: "default" });
test.beforeAll(async () => {
  net = await startNetwork(["schema"], {
    funds: [1, 2, 3].map((id) => ({ id, charity: 7 })),
    entries: [{ id: 10, charity: 7, fund: 1, kind: "donation", amount: 500, at: "2025-03-14T10:00:00Z" }],
  });
});
test.afterAll(() => net.stop());

const button = (page: Page, name: string) => page.getByRole("button", { name });
const give = (id: number, fund: number) =>
  net.sql(
    `INSERT INTO entries (id, charity, fund, kind, amount, at) VALUES (${id}, 7, ${fund}, 'donation', 500, now())`,
    7,
  );

async function follow(page: Page, fund: number) {
  await page.goto(`${net.url}#/fund/${fund}`);
  await installed(page);
  await button(page, "Follow this fund").press("Enter");
  await expect(button(page, "Stop following")).toBeVisible();
}

test("news of a fund stays until it is dismissed, and includes what happened while the app was closed", async ({
  page,
}) => {
  const news = page.locator(".news b");
  await follow(page, 1);
  await give(30, 3);
  await give(11, 1);
  await expect(news).toHaveText("Fund 1: 1 new entry.");

  await page.goto("about:blank");
  await net.sql("UPDATE entries SET amount = 5 WHERE id = 11", 7);
  await net.sql("DELETE FROM entries WHERE id = 10", 7);
  await page.goto(net.url);
  await expect(news).toHaveText("Fund 1: 1 new entry, 1 change to an entry, 1 entry removed.");
  await page.getByRole("link", { name: "See the fund" }).press("Enter");
  await expect(page.locator(".balance")).toContainText("0.05");
  await expectChecked(page);
  await look(page, "news");

  await button(page, "Dismiss the news").press("Enter");
  await expect(news).toHaveCount(0);
  await page.reload();
  await give(12, 1);
  await expect(news).toHaveText("Fund 1: 1 new entry.");
  await button(page, "Stop following").press("Enter");
  await expect(news).toHaveCount(0);
  await page.reload();
  await expect(button(page, "Follow this fund")).toBeVisible();
});

test("offline, silence does not pass for no news, and the news comes afterwards", async ({ page, context }) => {
  const notice = page.locator(".news");
  await follow(page, 2);
  await give(20, 2);
  await expect(notice).toContainText("Fund 2: 1 new entry.");
  await context.setOffline(true);
  await expect(notice).toContainText("Fund 2 cannot be checked for news.", { timeout: 90_000 });
  await give(21, 2);
  await context.setOffline(false);
  await expect(notice).toContainText("Fund 2: 2 new entries.", { timeout: 60_000 });
  await expect(notice).not.toContainText("cannot be checked");
});

test("the warning stays for as long as the network is halted, and then goes without any news", async ({ page }) => {
  const notice = page.locator(".news");
  await follow(page, 3);
  await give(31, 3);
  await expect(notice).toContainText("Fund 3: 1 new entry.");
  try {
    for (const server of [2, 3]) net.signal(server, "SIGSTOP");
    await expect(notice).toContainText("cannot be checked", { timeout: 90_000 });
    // The app tries again after at most four seconds.
    for (let n = 0; n < 30; n++) {
      await page.waitForTimeout(500);
      expect(await notice.textContent()).toContain("cannot be checked");
    }
  } finally {
    for (const server of [2, 3]) net.signal(server, "SIGCONT");
  }
  await expect(notice).not.toContainText("cannot be checked", { timeout: 60_000 });
});
