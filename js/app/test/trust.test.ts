import { expect } from "@playwright/test";
import { expectChecked, file, installed, look, network, press, site, test } from "./phone";

const link = (view: string, id: string, name: string, app = "bare") =>
  `${site}/${app}/#${view}?network=${id}&from=${encodeURIComponent(`${site}/files/${name}.json`)}`;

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
  // With wider fonts the code starts partly under the navigation bar, so scroll to it as a person would.
  await page.locator(".qr").evaluate((code) => code.scrollIntoView({ block: "center" }));
  const photo = { name: "photo.png", mimeType: "image/png", buffer: await page.screenshot() };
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

test("a link with the true id cannot choose the servers of an app that has its own file", async ({ page, context }) => {
  const asked: string[] = [];
  context.on("request", (request) => asked.push(request.url()));
  await page.goto(link("/network", network().id, "ours", "app"));
  await expect(page.getByText(`from ${site}/app/network.json`)).toBeVisible();
  await expect(page.getByRole("textbox", { name: "Link", exact: true })).not.toHaveValue(/from=/);

  await page.getByLabel("Paste a link").fill(link("/", network().id, "ours", "app"));
  await press(page, "Open");
  await expect(page.getByRole("dialog")).toContainText(`from ${site}/app/network.json`);
  expect(asked).not.toContain(`${site}/files/ours.json`);
});

test("a new phone is warned of a link to another network than the app's own", async ({ page }) => {
  await page.goto(link("/", network("other/network.json").id, "other", "app"));
  await expect(page.getByText("not the network that this app comes with")).toContainText(network().id.slice(0, 8));
  await look(page, "not-the-usual");
});

test("new addresses from anywhere but beside the app are only offered", async ({ page, context }) => {
  await page.goto(link("/network", network().id, "ours"));
  await press(page, "Trust this network");
  await expect(page.getByText("This phone accepts only")).toBeVisible();
  const [old, moved] = [network(), network("net/liars.json")];
  await context.route("**/ours.json", (route) => route.fulfill({ json: moved }));
  await page.goto(`${site}/bare/#/`);
  await page.reload();
  await expect(page.getByText("now gives other addresses")).toBeVisible();
  await page.reload();
  await page.getByRole("link", { name: "Look at them" }).click();
  await expect(page.locator(".card")).toContainText(`At ${moved.servers[0]?.url}`);
  await look(page, "moved");
  await press(page, "Keep my addresses");
  await expect(page.getByText(`At ${old.servers[0]?.url}`)).toBeVisible();

  await page.reload();
  await press(page, "Use these addresses");
  await expect(page.getByText("This phone accepts only")).toBeVisible();
  await expect(page.getByText(`At ${moved.servers[0]?.url}`)).toBeVisible();
});

test("new addresses beside the app are taken, whatever file the phone came from", async ({ page, context }) => {
  await page.goto(link("/network", network().id, "ours"));
  await press(page, "Trust this network");
  await expect(page.getByText("This phone accepts only")).toBeVisible();
  const moved = network("net/liars.json");
  await context.route("**/bare/network.json", (route) => route.fulfill({ json: moved }));
  await page.reload();
  await expect.poll(() => page.evaluate(() => localStorage.getItem("openhand.network /bare/"))).toContain("/bare/");
  await page.reload();
  await expect(page.getByText(`At ${moved.servers[0]?.url}`)).toBeVisible();
});
