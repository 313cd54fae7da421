// What the console's tests share.

import { expect, type Page } from "@playwright/test";
import { look } from "../../app/test/phone";
import { startTroth } from "../../testing/troth";

/** Markup, the ends of SQL's quotes, a formula, and a mark that turns the rest of a line round. */
export const HOSTILE = `=1+1<img src=x onerror=alert(1)><b id=injected>'"$$;--\u202eevil`;
export const [LAPTOP, PHONE] = [
  { width: 1280, height: 800 },
  { width: 360, height: 740 },
];

export async function serveConsole(network: string) {
  const { output, stop } = await startTroth(["console", "--network", network, "--listen", "127.0.0.1:0"], /http:\S+\n/);
  return { url: /http:\S+/.exec(output)?.[0] ?? "", stop };
}

/** At a phone's width and a laptop's: no text has become markup, and the page is accessible and fits. */
export async function inspect(page: Page, name: string) {
  await expect(page.locator("#injected, img")).toHaveCount(0);
  for (const size of [PHONE, LAPTOP]) {
    await page.setViewportSize(size);
    await look(page, `${name}-${size.width}`);
  }
}

/** It uses the keyboard, as does all that follows. */
export const follow = (page: Page, name: string | RegExp) => page.getByRole("link", { name }).first().press("Enter");

export const expectVerified = (page: Page) => expect(page.locator(".stamp.current")).toContainText("Verified");
