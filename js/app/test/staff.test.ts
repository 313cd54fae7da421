import { expect } from "@playwright/test";
import { enrol, makeKey, receipts, record, recorded, slip } from "./desk";
import { fillStorage, installed, look, network, press, site, sql, test } from "./phone";
import { LONG_NAME } from "./sample";

// These two wait out a transaction's life of 60 s, so they are one test.
test("what expires unseen is signed anew, once, unless its key has been revoked", async ({
  page,
  context,
  browser,
}) => {
  const lost = await browser.newPage();
  const [key, lostKey] = [await enrol(page, 20), await enrol(lost, 21)];
  await context.route("**/v1/submit*", (route) => route.abort());
  await lost.route("**/v1/submit*", (route) => route.abort());
  await record(page, "payment", "10", "Swallowed");
  await record(lost, "payment", "10", "Too late");
  await expect(slip(page, "Swallowed")).toContainText("Signed, and waiting");
  await expect(slip(lost, "Too late")).toContainText("Signed, and waiting");
  await sql(`REVOKE KEY '${lostKey}'`, 21);
  await lost.unrouteAll();

  await page.waitForTimeout(63_000);
  await expect(slip(page, "Swallowed")).toContainText("Pending");
  await context.unrouteAll();
  await expect(slip(page, "Swallowed")).toContainText("Saved");
  expect(await recorded(20)).toEqual(["payment,1000,Swallowed"]);
  expect(await receipts(key)).toEqual(["committed"]);

  await expect(slip(lost, "Too late")).toContainText(/Refused.*charity 21 has revoked this phone's key/);
  await expect(lost.getByRole("button", { name: "Make a new key" })).toBeVisible();
  expect(await recorded(21)).toEqual([]);
  await look(lost, "staff-revoked");
  await lost.close();
});

test("a charity authorises a new phone, whose payments are then saved or refused", async ({ page, browser }) => {
  await page.goto(`${site}/app/#/staff`);
  await expect(page.getByRole("button", { name: "Make a key" })).toBeVisible();
  await look(page, "staff-new");
  const { link, key } = await makeKey(page, 22);
  await expect(page.locator(".qr path")).toHaveAttribute("d", /M/);
  await look(page, "staff-key");

  const charity = await browser.newPage();
  await charity.goto(link);
  await expect(charity.getByText("No charity has authorised it")).toBeVisible();
  await charity.getByLabel("Whose phone").fill("Ana O'Neill");
  await look(charity, "authorise");
  await sql(await charity.locator("pre", { hasText: "GRANT KEY" }).innerText(), 22);
  await charity.close();
  await expect(page.getByText("This phone writes for charity 22, as Ana O'Neill. It may use up to 50%")).toBeVisible();
  expect(await sql(`SELECT privileges FROM troth_key_scopes WHERE key = '\\x${key}'`)).toEqual(["INSERT ON entries"]);

  await press(page, "Record a payment");
  await page.getByLabel("Amount").fill("1250.505");
  await press(page, "Review");
  await expect(page.getByRole("dialog")).toContainText("Write an amount above zero");
  await page.getByLabel("Amount").fill("1,250.5");
  await page.getByLabel("Payee number").fill("31");
  await page.getByLabel("Memo").fill("Blankets'); --");
  await look(page, "record");
  await press(page, "Review");
  await look(page, "review");
  await page
    .getByRole("button", { name: "Record it" })
    .evaluate((button: HTMLElement) => [button.click(), button.click()]);
  await expect(slip(page, "Blankets")).toContainText("Saved");

  await record(page, "payment", "900000", "More than there is");
  await expect(slip(page, "More than")).toContainText(/Refused.*solvent/);
  await page.reload();
  await expect(page.locator(".slips .tag")).toHaveText(["Refused", "Saved"]);
  await look(page, "staff");
  expect(await recorded(22)).toEqual(["payment,125050,Blankets'); --"]);
  expect((await receipts(key)).sort()).toEqual(["committed", "rejected"]);

  await page.getByRole("link", { name: "See it" }).click();
  await expect(page.locator(".timeline")).toContainText("by charity 22 (Ana O'Neill)");
});

test("the key cannot be read out of the phone", async ({ page }) => {
  await page.goto(`${site}/app/#/staff`);
  await makeKey(page, 22);
  const outcome = await page.evaluate(async () => {
    const result = <T>(request: IDBRequest<T>) =>
      new Promise<T>((resolve) => request.addEventListener("success", () => resolve(request.result)));
    const database = await result(indexedDB.open("openhand"));
    const [staff] = await result(database.transaction("staff").objectStore("staff").getAll());
    return crypto.subtle.exportKey("pkcs8", staff.key.secret).catch((error) => error.name);
  });
  expect(outcome).toBe("InvalidAccessError");
});

test("what is recorded offline is applied once and in order, across reloads and two tabs", async ({
  page,
  context,
}) => {
  const key = await enrol(page, 23);
  await installed(page);
  await context.setOffline(true);
  await page.reload();
  await record(page, "donation", "400000", "A legacy");
  await record(page, "payment", "1", "A mistake");
  await slip(page, "A mistake").getByRole("button", { name: "Discard" }).click();
  await page.reload();
  // The fund can pay this only after the legacy.
  await record(page, "payment", "800000", "Boats");
  const second = await context.newPage();
  await second.goto(`${site}/app/#/staff`);
  await expect(second.locator(".slips .tag")).toHaveText(["Pending", "Pending"]);
  await look(second, "staff-offline");
  expect(await recorded(23)).toEqual([]);

  await context.setOffline(false);
  for (const tab of [page, second]) await expect(tab.locator(".slips .tag")).toHaveText(["Saved", "Saved"]);
  expect(await recorded(23)).toEqual(["donation,40000000,A legacy", "payment,80000000,Boats"]);
  expect(await receipts(key)).toEqual(["committed", "committed"]);
});

test("a tab that is overtaken while it signs sends nothing of its own", async ({ page, context }) => {
  const key = await enrol(page, 26);
  let release = () => {};
  const held = new Promise<void>((resolve) => (release = resolve));
  await page.route("**/v1/**", (route) => held.then(() => route.continue()).catch(() => {}));
  await record(page, "payment", "3", "Raced");
  const quick = await context.newPage();
  await quick.goto(`${site}/app/#/staff`);
  await expect(slip(quick, "Raced")).toContainText("Saved");
  await quick.close();

  release();
  // Slips go in order, so once this one is saved the slow tab has finished with the first.
  await record(page, "payment", "4", "Next");
  await expect(page.locator(".slips .tag")).toHaveText(["Saved", "Saved"]);
  expect(await receipts(key)).toEqual(["committed", "committed"]);
});

test("a discarded draft is never sent, even if the page closes in the same instant", async ({ page, context }) => {
  const key = await enrol(page, 25);
  await installed(page);
  await context.setOffline(true);
  await record(page, "payment", "1", "A mistake");
  await record(page, "payment", "2", "Meant");
  // From here on this page can store nothing in IndexedDB, as if it had gone.
  await page.evaluate(() => {
    IDBObjectStore.prototype.get = () => {
      throw new Error("gone");
    };
  });
  await slip(page, "A mistake").getByRole("button", { name: "Discard" }).click();
  await page.reload();
  await context.setOffline(false);
  await expect(page.locator(".slips .tag")).toHaveText(["Saved"]);
  expect(await recorded(25)).toEqual(["payment,200,Meant"]);
  expect(await receipts(key)).toEqual(["committed"]);
});

test("a payment whose reply is lost stays pending, and after a reload is found to be saved", async ({
  page,
  context,
}) => {
  const key = await enrol(page, 24);
  await context.route("**/v1/submit*", async (route) => {
    await route.fetch().catch(() => {});
    await route.abort();
  });
  await record(page, "payment", "75", "Unheard");
  await expect.poll(() => recorded(24)).toEqual(["payment,7500,Unheard"]);
  await page.reload();
  await expect(slip(page, "Unheard")).toContainText(/Pending.*Signed, and waiting/);
  await context.unrouteAll({ behavior: "ignoreErrors" });
  await expect(slip(page, "Unheard")).toContainText("Saved");
  expect(await receipts(key)).toEqual(["committed"]);
});

test("a charity that sees another's link cannot take its key, and the phone can start again", async ({
  page,
  browser,
}) => {
  await page.goto(`${site}/app/#/staff`);
  const { link, grant } = await makeKey(page, 13);
  await expect(sql(grant, 14)).rejects.toThrow("the proof does not show");
  await expect(page.getByRole("button", { name: "Record a" })).toHaveCount(0);
  const charity = await browser.newPage();
  await charity.goto(link.replace("proof=", "proof=';DELETE FROM funds;--"));
  await expect(charity.getByRole("heading", { level: 1 })).toBeVisible();
  await expect(charity.getByText("GRANT KEY")).toHaveCount(0);
  await charity.close();

  await sql(grant, 13);
  await record(page, "payment", "5", "Ours");
  await expect(slip(page, "Ours")).toContainText("Saved");
  expect([await recorded(13), await recorded(14)]).toEqual([["payment,500,Ours"], []]);

  await page.getByText("Start again").click();
  await look(page, "staff-again");
  await makeKey(page, 14);
  await expect(page.getByText("Charity 14 has not authorised this phone yet")).toBeVisible();
});

test("a slip that cannot be signed holds up no other, and a hindrance shows only on its own", async ({
  page,
  context,
}) => {
  const key = await enrol(page, 15);
  await installed(page);
  await context.setOffline(true);
  await record(page, "payment", "1", "Far off");
  await record(page, "payment", "2", "Behind it");
  await expect(slip(page, "Far off")).toContainText("This phone is offline");
  await expect(slip(page, "Behind it")).not.toContainText("offline");
  await expect(page.getByText("Start again")).toHaveCount(0);
  // The form takes no such date, so it is put straight into the store.
  await page.evaluate(async () => {
    const result = <T>(request: IDBRequest<T>) =>
      new Promise<T>((resolve) => request.addEventListener("success", () => resolve(request.result)));
    const store = (await result(indexedDB.open("openhand"))).transaction("slips", "readwrite").objectStore("slips");
    const [first] = await result(store.getAll());
    store.put({ ...first, entry: { ...first.entry, at: new Date("9999-12-31") }, step: first.step + 1 });
    await new Promise((resolve) => store.transaction.addEventListener("complete", resolve));
  });
  await context.setOffline(false);
  await expect(page.locator(".slips .tag")).toHaveText(["Saved", "Refused"]);
  await expect(slip(page, "Far off")).toContainText("This phone could not sign it");
  await expect(slip(page, "Far off")).not.toContainText("proven");
  await look(page, "staff-unsigned");
  expect(await receipts(key)).toEqual(["committed"]);
});

test("a draft is discarded even when localStorage is full", async ({ page, context }) => {
  await enrol(page, 16);
  await installed(page);
  await context.setOffline(true);
  await record(page, "payment", "1", "A mistake");
  await record(page, "payment", "2", "Meant");
  await fillStorage(page);
  await slip(page, "A mistake").getByRole("button", { name: "Discard" }).click();
  await expect(slip(page, "A mistake")).toHaveCount(0);
  await context.setOffline(false);
  await expect(page.locator(".slips .tag")).toHaveText(["Saved"]);
  expect(await recorded(16)).toEqual(["payment,200,Meant"]);
});

test("a phone with pending entries asks before it leaves their network", async ({ page, context }) => {
  await sql(`UPDATE funds SET name = '${LONG_NAME}' WHERE id = 27`, 27);
  await enrol(page, 27);
  await context.route("**/v1/submit*", (route) => route.abort());
  await record(page, "payment", "1", "Tents");
  await record(page, "payment", "2", "Fuel");
  expect((await slip(page, "Tents").boundingBox())?.height).toBeLessThan(260);
  await look(page, "staff-long-name");

  const other = network("other/network.json").id;
  await page.goto(`${site}/app/#/network?network=${other}&from=${site}/files/other.json`);
  await press(page, "Replace my network");
  await expect(page.getByText("This phone has 2 pending entries")).toBeVisible();
  await look(page, "stranded");
  await press(page, "Leave all the same");
  await expect(page.getByText("This phone accepts only")).toBeVisible();
  await expect(page.locator(".hex")).toContainText(other.slice(0, 8));
});
