// The app against servers that speak TLS.

import { createHash, X509Certificate } from "node:crypto";
import { readFileSync } from "node:fs";
import { chromium, expect } from "@playwright/test";
import { freePorts, ROOT, startTroth } from "../../testing/troth";
import { appFiles, host } from "./host";
import { expectChecked, file, stamp, test } from "./phone";

test("the app reads over TLS, and shows nothing if it does not trust the certificate", async ({
  page,
  launchOptions,
}) => {
  const shape = ["--tls", "--servers", "1", "--port", `${await freePorts()}`, "--load", `funds=${file("funds")}`];
  shape.push("--schema", `${ROOT}examples/openhand/schema.sql`);
  const cluster = await startTroth(["cluster", "up", file("tls"), ...shape], /ready:/);
  const site = await host({ ...appFiles("/"), "/network.json": readFileSync(file("tls/network.json")) });
  // A page cannot add a root to its browser, so this browser is told to accept this one server's key.
  const { publicKey } = new X509Certificate(readFileSync(file("tls/server-0/tls/certificate.pem")));
  const pin = createHash("sha256")
    .update(publicKey.export({ type: "spki", format: "der" }))
    .digest("base64");
  const trusting = await chromium.launch({ ...launchOptions, args: [`--ignore-certificate-errors-spki-list=${pin}`] });
  try {
    await page.goto(site.url);
    const trustingPage = await trusting.newPage();
    const answered = trustingPage.waitForResponse(/^https:.*\/v1\/query/);
    await trustingPage.goto(site.url);
    await expectChecked(trustingPage);
    await expect(trustingPage.locator(".rows .memo").first()).toBeVisible();
    expect((await answered).status()).toBe(200);
    expect(trustingPage.workers()).toHaveLength(1);

    await expect(stamp(page)).toContainText("Nothing could be checked.", { timeout: 60_000 });
    await expect(page.getByText("lied")).toHaveCount(0);
  } finally {
    await trusting.close();
    site.stop();
    await cluster.stop();
  }
});
