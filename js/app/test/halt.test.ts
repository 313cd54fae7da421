// What a donor sees while the chain has halted.

import { expect } from "@playwright/test";
import { type OwnNetwork, startNetwork } from "./cluster";
import { enter, expectChecked, look, stamp, test } from "./phone";
import { entries, funds } from "./sample";

const LAST_KNOWN = /The ledger as of \d+ \w+ \d{4}, \d\d:\d\d:\d\d UTC\. Later entries may be missing\./;

let network: OwnNetwork;
test.beforeAll(async () => {
  network = await startNetwork(["schema"], { funds, entries });
});
test.afterAll(() => network.stop());

test("a new phone shows the last known ledger with its time, and the current one once there is one", async ({
  page,
}) => {
  for (const server of [2, 3]) network.signal(server, "SIGSTOP");
  try {
    // Until then the last header is recent enough to count as current.
    await page.waitForTimeout(11_000);
    await page.goto(`${network.url}#/fund/11`);
    await expect(stamp(page)).toContainText(LAST_KNOWN);
    await expect(page.locator(".balance")).toContainText("500,000.00");
    await expect(page.locator("body")).not.toContainText(/Checked on this phone|seconds? ago/);
    await look(page, "last-known");
    await enter(page, "Save");
    await enter(page, "As CSV");
    await expect(page.getByText("only a current answer can be saved")).toBeVisible({ timeout: 60_000 });
  } finally {
    for (const server of [2, 3]) network.signal(server, "SIGCONT");
  }
  await expect(stamp(page)).not.toContainText(LAST_KNOWN, { timeout: 30_000 });
  await expectChecked(page);
});
