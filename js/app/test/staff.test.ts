import { expect, type Page } from "@playwright/test";
import { installed, look, press, site, sql, test } from "./phone";

const slip = (page: Page, memo: string) => page.locator(".slips li", { hasText: memo });
const recorded = (charity: number) =>
  sql(`SELECT kind, amount, memo FROM entries WHERE fund = ${charity} AND id > 10000 ORDER BY memo`);
/** A second transaction would only be rejected for the row's id, so the rows alone would not show it. */
const receipts = (key: string) => sql(`SELECT ending FROM troth_receipts WHERE key = '\\x${key}'`);

async function makeKey(page: Page) {
  await press(page, "Make a key");
  const link = await page.getByRole("textbox", { name: "Link" }).inputValue();
  return { link, key: /authorise\/(\w+)/.exec(link)?.[1] ?? "" };
}

async function enrol(page: Page, charity: number) {
  await page.goto(`${site}/app/#/staff`);
  const { key } = await makeKey(page);
  await sql(`GRANT KEY '${key}' TO 'Ana'`, charity);
  await expect(page.getByText(`This phone writes for charity ${charity}`)).toBeVisible();
  return key;
}

async function record(page: Page, kind: string, amount: string, memo: string) {
  await press(page, `Record a ${kind}`);
  await page.getByLabel("Amount").fill(amount);
  await page.getByLabel("Memo").fill(memo);
  await press(page, "Review");
  await press(page, "Record it");
  await expect(slip(page, memo)).toBeVisible();
}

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
  const { link, key } = await makeKey(page);
  await expect(page.locator(".qr path")).toHaveAttribute("d", /M/);
  await look(page, "staff-key");

  const charity = await browser.newPage();
  await charity.goto(link);
  await expect(charity.getByText("No charity has authorised it")).toBeVisible();
  await charity.getByLabel("Whose phone").fill("Ana O'Neill");
  await look(charity, "authorise");
  await sql(await charity.locator("pre", { hasText: "GRANT KEY" }).innerText(), 22);
  await charity.close();
  await expect(page.getByText("This phone writes for charity 22, as Ana O'Neill.")).toBeVisible();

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
  await makeKey(page);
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
