import { expect } from "@playwright/test";
import { expectChecked, file, installed, look, network, press, site, test } from "./phone";

const link = (view: string, id: string, name: string) =>
  `${site}/bare/#${view}?network=${id}&from=${encodeURIComponent(`${site}/files/${name}.json`)}`;

test("a link offers its network, and no later link replaces it unasked", async ({ page }) => {
  await page.goto(link("/fund/7", network().id, "ours"));
  await expect(page.locator(".hex")).toContainText(network().id.slice(0, 8));
  await look(page, "trust");
  await press(page, "Trust this network");
  await expect(page.getByRole("heading", { name: "Flood Relief" })).toBeVisible();

  const other = network("other/network.json").id;
  await page.goto(link("/fund/7", other, "other"));
  await expect(page.getByRole("button", { name: "Replace my network" })).toBeVisible();
  await expect(page.getByText("Flood Relief")).toHaveCount(0);
  await look(page, "replace");
  await page.reload();
  await page.getByRole("link", { name: "Keep my network" }).click();
  await expect(page.getByRole("link", { name: "Flood Relief" })).toBeVisible();

  await page.goto(link("/network", other, "other"));
  await press(page, "Replace my network");
  await expect(page.getByText("This phone accepts only")).toBeVisible();
  await expect(page.locator(".hex")).toContainText(other.slice(0, 8));
});

test("a file is refused unless it is the network that the link names", async ({ page, context }) => {
  await page.goto(link("/", network().id, "other"));
  await expect(page.getByRole("alert")).toContainText("not the network that the link names");

  const forged = { ...network("other/network.json"), id: network().id };
  await context.route("**/forged.json", (route) => route.fulfill({ json: forged }));
  await page.goto(link("/", network().id, "forged"));
  await expect(page.getByRole("alert")).not.toContainText("the link names");
  await expect(page.getByRole("button", { name: "Trust this network" })).toHaveCount(0);
});

test("one phone learns from a file, and the next from the first one's QR code", async ({ page, browser }) => {
  await page.goto(`${site}/bare/`);
  await expect(page.getByRole("heading", { name: "Which network?" })).toBeVisible();
  await look(page, "welcome");
  await page.getByLabel("Choose a network file").setInputFiles(file("funds"));
  await expect(page.getByRole("alert")).toContainText("not a network's file");
  await page.getByLabel("Choose a network file").setInputFiles(file("net/network.json"));
  await press(page, "Trust this network");
  await expectChecked(page);

  // A file has no address, so this phone's links lean on the one beside the app.
  await page.goto(`${site}/app/#/network`);
  await expect(page.locator(".qr path")).toHaveAttribute("d", /M/);
  await look(page, "network");
  const photo = { name: "photo.png", mimeType: "image/png", buffer: await page.screenshot({ fullPage: true }) };
  const next = await browser.newPage();
  await next.goto(`${site}/bare/`);
  await next.getByLabel("Photograph a QR code").setInputFiles(photo);
  await press(next, "Trust this network");
  await expectChecked(next);
  await next.close();
});

test("the browser finds nothing that stops the app from being installed", async ({ page, context }) => {
  await page.goto(`${site}/app/`);
  await installed(page);
  const { installabilityErrors } = await (await context.newCDPSession(page)).send("Page.getInstallabilityErrors");
  expect(installabilityErrors.filter(({ errorId }) => errorId !== "in-incognito")).toEqual([]);
});
