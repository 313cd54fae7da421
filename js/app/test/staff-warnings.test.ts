// Staff are told when an entry is not what they think: refused, oddly dated, or changed since.

import { readFileSync } from "node:fs";
import { expect } from "@playwright/test";
import { enrol, record, recorded, review, slip } from "./desk";
import { expectChecked, installed, look, press, saved, site, sql, test } from "./phone";

for (const cause of ["an empty fund", "a revoked key"]) {
  test(`an entry refused for ${cause} is announced on every page until it is dismissed`, async ({ page, context }) => {
    const key = await enrol(page, 37);
    await installed(page);
    await context.setOffline(true);
    await record(page, "payment", "900000", "Boats");
    await page.close();
    if (cause === "a revoked key") await sql(`REVOKE KEY '${key}'`, 37);
    await context.setOffline(false);

    const reopened = await context.newPage();
    await reopened.goto(`${site}/app/`);
    await expect(reopened.getByRole("alert")).toContainText("1 entry was not saved.");
    await expect(reopened.getByRole("link", { name: "Staff" })).toContainText("1 not saved");
    await look(reopened, "not-saved");
    await reopened.reload();
    await reopened.getByRole("link", { name: "See why" }).click();
    await press(reopened, "Dismiss");
    await expect(reopened.getByText("not saved")).toHaveCount(0);
  });
}

test("a date far from the ledger's gets a warning", async ({ page }) => {
  await enrol(page, 37);
  await review(page, "payment", "5", "Rice");
  await expect(page.getByText("Check the date")).toHaveCount(0);
  for (const [date, warning] of Object.entries({
    "2020-01-08": "years in the past",
    "2072-01-08": "years in the future",
  })) {
    await press(page, "Change");
    await page.getByLabel("Date").fill(date);
    await press(page, "Review");
    await expect(page.getByRole("dialog").getByRole("alert")).toContainText(warning);
  }
  await look(page, "review-date");
});

test("a phone whose clock says 2020 dates entries by the ledger, also offline", async ({ page, context }) => {
  const startS = Math.floor(Date.now() / 1000);
  await page.clock.setSystemTime("2020-06-01");
  await enrol(page, 6);
  await record(page, "payment", "5", "Online");
  await installed(page);
  await context.setOffline(true);
  await page.reload();
  await record(page, "payment", "5", "No signal");

  // A clock that jumps while offline cannot be told from time that has passed.
  await page.clock.setSystemTime("2025-06-01");
  await review(page, "payment", "5", "After a jump");
  await expect(page.getByRole("dialog")).toContainText("about 5 years in the future");
  await context.setOffline(false);
  await expect(page.locator(".slips .tag")).toHaveText(["Saved", "Saved"]);
  const times = await sql("SELECT at FROM entries WHERE fund = 6 AND kind = 'payment'");
  expect(times.map((time) => Math.abs(Date.parse(time) / 1000 - startS) < 300)).toEqual([true, true]);
});

test("a saved entry is shown as the ledger has it now", async ({ page, context }) => {
  await enrol(page, 8);
  for (const memo of ["Rice", "Fuel", "Tents"]) await record(page, "payment", "50", memo);
  await expect(page.locator(".slips .tag")).toHaveText(["Saved", "Saved", "Saved"]);
  await sql("UPDATE entries SET amount = 700 WHERE fund = 8 AND memo = 'Fuel'", 8);
  await sql("DELETE FROM entries WHERE fund = 8 AND memo = 'Tents'", 8);
  await page.reload();
  await expectChecked(page);
  expect(await page.locator(".slips .tag").allInnerTexts()).toEqual(["Deleted", "Changed", "Saved"]);
  await expect(slip(page, "Fuel").locator(".amount")).toHaveText("−7.00");
  await look(page, "staff-changed");

  await installed(page);
  await context.setOffline(true);
  await page.reload();
  await expect(slip(page, "Fuel")).toContainText("Later changes have not been checked");
});

test("a key and an outbox as version 0.1.0 stored them open offline, and are sent", async ({ page, context }) => {
  await enrol(page, 9);
  await installed(page);
  await page.goto(`${site}/app/network.json`);
  await page.evaluate(async () => {
    const result = <T>(request: IDBRequest<T>) =>
      new Promise<T>((resolve) => request.addEventListener("success", () => resolve(request.result)));
    const current = await result(indexedDB.open("openhand"));
    const [{ network, key, proof }] = await result(current.transaction("staff").objectStore("staff").getAll());
    current.close();
    await result(indexedDB.deleteDatabase("openhand"));
    localStorage.removeItem(`openhand.time.${network}`);

    const opening = indexedDB.open("openhand", 1);
    opening.addEventListener("upgradeneeded", () => {
      const grant = { charity: 9n, staff: "Ana", revoked: false };
      const funds = [{ id: 9n, charity: 9n, name: "Appeal 50" }];
      opening.result
        .createObjectStore("staff", { keyPath: "network" })
        .add({ network, key, charity: 9n, proof, grant, funds });
      const slips = opening.result.createObjectStore("slips", { keyPath: "number", autoIncrement: true });
      slips.createIndex("network", "network");
      slips.createIndex("row", "row", { unique: true });
      const entry = {
        id: 50050n,
        charity: 9n,
        fund: 9n,
        kind: "payment",
        amount: 5n,
        at: new Date(0),
        party: 0n,
        memo: "Kept",
      };
      slips.add({ network, row: "50050", key, entry, progress: { status: "draft" }, step: 0 });
    });
    (await result(opening)).close();
  });
  await context.setOffline(true);
  await page.goto(`${site}/app/#/staff`);
  await expect(page.locator(".slips .tag")).toHaveText(["Pending"]);
  await review(page, "payment", "1", "New");
  await expect(page.getByRole("dialog")).toContainText("its own clock may be wrong");
  await press(page, "Record it");
  await context.setOffline(false);
  await expect(page.locator(".slips .tag")).toHaveText(["Saved", "Saved"]);
  expect(await recorded(9)).toEqual(["payment,5,Kept", "payment,100,New"]);
});

test("a browser that deletes the phone's storage loses no entry in silence", async ({ page, context }) => {
  const key = await enrol(page, 37);
  await context.route("**/v1/submit*", (route) => route.abort());
  await record(page, "payment", "12.50", "=Unsent");
  await expect(page.getByText("Only this phone has 1 entry")).toBeVisible();
  await expect(page.getByText("This browser may delete the key")).toBeVisible();
  expect(readFileSync(await saved(page, "Download a copy"), "utf8")).toContain(",payment,12.50,37,0,'=Unsent,");

  const [url, session] = [page.url(), await context.newCDPSession(page)];
  await page.goto("about:blank");
  await session.send("Storage.clearDataForOrigin", { origin: site, storageTypes: "indexeddb" });
  await page.goto(url);
  await expect(page.getByRole("alert")).toContainText(new RegExp(`deleted.*${key.slice(0, 8)}.*12\\.50.*=Unsent`));
  await look(page, "staff-evicted");
  await press(page, "I have dealt with this");
  await page.reload();
  await expect(page.getByRole("button", { name: "Make a key" })).toBeVisible();
  await expect(page.getByRole("alert")).toHaveCount(0);
});
