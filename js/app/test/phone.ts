// What the tests share: a page that may raise no error, and ways to look at it and at the ledger.

import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test as base, expect, type Page } from "@playwright/test";
import axe from "axe-core";
import { runSql } from "./cluster";

export const site = process.env.WORLD_SITE ?? "";
export const file = (path: string) => join(process.env.WORLD_DIR ?? "", path);
export const network = (path = "net/network.json"): { id: string; servers: { url: string }[] } =>
  JSON.parse(readFileSync(file(path), "utf8"));

export const test = base.extend({
  context: async ({ context }, use) => {
    const faults: string[] = [];
    context.on("weberror", (fault) => faults.push(String(fault.error())));
    context.on("dialog", (dialog) => faults.push(`a script ran: ${dialog.message()}`));
    context.on("console", (line) => /Content Security|Trusted/.test(line.text()) && faults.push(line.text()));
    await use(context);
    expect(faults).toEqual([]);
  },
});

/** The command-line client, which is the tests' second opinion. It writes with the key of `charity`. */
export const sql = (statement: string, charity = 0) => runSql(file(""), statement, charity);

export const stamp = (page: Page) => page.locator(".stamp");
export const press = (page: Page, name: string | RegExp) => page.getByRole("button", { name }).click();
/** A click that came soon after another on the same spot would be dropped as a double tap. */
export const enter = (page: Page, name: string) => page.getByRole("button", { name, disabled: false }).press("Enter");
export const expectChecked = (page: Page) =>
  expect(stamp(page)).toContainText(/Checked on this phone \d+ seconds? ago/);
export const installed = (page: Page) =>
  expect.poll(() => page.evaluate(() => !!navigator.serviceWorker.controller)).toBe(true);

export const fillStorage = (page: Page) =>
  page.evaluate(() => {
    for (let [n, size] = [0, 1 << 22]; size; n++) {
      try {
        localStorage.setItem(`${n}`, "x".repeat(size));
      } catch {
        size >>= 1;
      }
    }
  });

export async function saved(page: Page, button: string): Promise<string> {
  const [download] = await Promise.all([page.waitForEvent("download"), enter(page, button)]);
  return download.path();
}

/** In light and in dark: no fault that axe knows, nothing wider than the screen, and a picture for people to look at. */
export async function look(page: Page, name: string) {
  await page.evaluate(axe.source);
  for (const colorScheme of ["dark", "light"] as const) {
    await page.emulateMedia({ colorScheme });
    await page.screenshot({ path: join(base.info().project.outputDir, `screens/${name}-${colorScheme}.png`) });
    const { violations } = await page.evaluate(() =>
      (window as unknown as { axe: typeof axe }).axe.run({ preload: false }),
    );
    expect(
      violations.flatMap(({ id, nodes }) =>
        nodes.map(({ html, failureSummary }) => `${id}: ${html} ${failureSummary}`),
      ),
    ).toEqual([]);
  }
  expect(await page.evaluate(() => document.documentElement.scrollWidth)).toBe(page.viewportSize()?.width);
}
