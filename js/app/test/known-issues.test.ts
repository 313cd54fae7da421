// Open bugs of the README's known issues. Each test is marked as expected to fail only once its staging has succeeded.

import { expect } from "@playwright/test";
import { enrol } from "./desk";
import { site, test } from "./phone";

test("another page of the app's origin cannot sign with its staff key", async ({ page, context }) => {
  await enrol(page, 3);
  const other = await context.newPage();
  await other.route(`${site}/blog`, (route) => route.fulfill({ contentType: "text/html", body: "<p>News" }));
  await other.goto(`${site}/blog`);
  const hasSigned = await other.evaluate(async () => {
    const result = <T>(request: IDBRequest<T>) =>
      new Promise<T>((resolve) => (request.onsuccess = () => resolve(request.result)));
    const database = await result(indexedDB.open("openhand"));
    const [staff] = await result(database.transaction("staff").objectStore("staff").getAll());
    return crypto.subtle.sign("Ed25519", staff.key.secret, new Uint8Array(1)).then(Boolean, () => false);
  });
  test.fail(true, "G56");
  expect(hasSigned).toBe(false);
});
