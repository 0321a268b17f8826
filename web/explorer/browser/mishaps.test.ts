// The page when its user mistypes, or the connection fails.

import assert from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import { test } from "node:test";
import { card, figure, sees, setting, settled, visitor } from "./browser.js";

const LIVE = setting("LIVE");
const PAGE = `${LIVE}explorer/`;
const WRONG = "0".repeat(64);

for (const address of ["?mesh=X", "explorer/#mesh=X", "explorer/#X", "explorer/#/providers?epoch=7&mesh=X"]) {
  test(`the fingerprint in ${address} must match`, async (t) => {
    const page = await visitor(t);
    await page.goto(LIVE + address.replace("X", WRONG));
    await sees(page, "This is not the pinned mesh");
    await page.goto(LIVE + address.replace("X", setting("MESH")));
    await page.locator("main h1").waitFor();
    assert.equal(await page.locator(".pin .badge").innerText(), "pinned");
  });
}

test("a mistyped fingerprint does not replace a good pin unasked", async (t) => {
  const page = await visitor(t);
  await page.goto(`${PAGE}?mesh=${setting("MESH")}#/fingerprint`);
  await page.getByRole("textbox").fill(WRONG);
  await page.getByRole("button", { name: "Pin", exact: true }).click();
  await sees(page, "That is not this mesh's fingerprint");
  await page.goto(PAGE);
  assert.equal(await figure(page, "Signers"), "22 of 32");

  await page.goto(`${PAGE}#/fingerprint`);
  await page.getByRole("textbox").fill(WRONG);
  await page.getByRole("button", { name: "Pin", exact: true }).click();
  await page.getByRole("button", { name: "Pin it anyway" }).click();
  await sees(page, "This is not the pinned mesh");
});

test("a mistyped hash takes the last item's result away", async (t) => {
  const page = await visitor(t);
  await page.goto(`${PAGE}#/items/${setting("LOST")}`);
  await card(page, "Holders").waitFor();
  await page.getByRole("textbox").fill(setting("LOST").slice(1));
  await page.getByRole("button", { name: "Look up" }).click();
  await sees(page, "not 64 hex digits");
  assert.equal(await card(page, "Holders").count(), 0);
  await card(page, "Lost and suspect copies").getByRole("row").nth(1).waitFor();
});

test("the list of lost copies can be filtered", async (t) => {
  const page = await visitor(t);
  await page.goto(`${PAGE}#/items`);
  const list = card(page, "Lost and suspect copies");
  const lost = list.locator(`a[href$="${setting("LOST")}"]`);
  for (const match of [setting("LOST").slice(0, 9).toUpperCase(), "onerror"]) {
    await list.getByRole("searchbox").fill("no such thing");
    await sees(page, /None of the \d+ matches/);
    await list.getByRole("searchbox").fill(match);
    await lost.waitFor();
  }
  await list.getByRole("button", { name: "Suspect" }).click();
  await lost.waitFor({ state: "detached" });
});

test("Back and Forward check the fingerprint of the address that they lead to", async (t) => {
  const page = await visitor(t);
  await page.goto(`${PAGE}?mesh=${WRONG}#/`);
  await page.evaluate(() => history.pushState(null, "", "#")); // another spelling of the same page
  await page.getByRole("textbox").fill(setting("MESH"));
  await page.getByRole("button", { name: "Pin", exact: true }).click();
  await page.locator("main h1").waitFor();
  await page.goBack();
  assert.match(page.url(), new RegExp(WRONG));
  await sees(page, "This is not the pinned mesh");
  await page.goForward();
  await page.locator("main h1").waitFor();
});

test("a pin that another tab replaces is checked again", async (t) => {
  const page = await visitor(t);
  await page.goto(PAGE);
  await page.locator("main h1").waitFor();
  const other = await page.context().newPage();
  await other.goto(`${PAGE}#/fingerprint`);
  await other.getByRole("textbox").fill(WRONG);
  await other.getByRole("button", { name: "Pin", exact: true }).click();
  await other.getByRole("button", { name: "Pin it anyway" }).click();
  await sees(page, "This is not the pinned mesh");
});

test("a provider's page stays whole while the next verdict's figures arrive", async (t) => {
  const page = await visitor(t);
  const next = new EventEmitter();
  const [published, asked, released] = [once(next, "published"), once(next, "asked"), once(next, "released")];
  await page.context().route(/v1\/latest/, async (request) => {
    if (!request.request().url().includes("after=")) {
      const response = await request.fetch({ url: `${LIVE}v1/epochs/11/head` });
      return request.fulfill({ response });
    }
    await published;
    await request.continue();
  });
  await page.goto(`${PAGE}#/providers/2`);
  await sees(page, /in epoch 11\./);
  await settled(page);
  await page.context().route("**/v1/epochs/12/proof*", async (request) => {
    next.emit("asked");
    await released;
    await request.continue();
  });
  await page.evaluate(`new MutationObserver(() => {
    if (document.querySelector(".waiting, [aria-busy=true]")) document.body.dataset.blanked = "yes";
  }).observe(document.body, { subtree: true, childList: true, attributeFilter: ["aria-busy"] })`);
  next.emit("published");
  await asked;
  assert.match(await page.locator("main").innerText(), /in epoch 11\./);
  next.emit("released");
  await sees(page, /in epoch 12\. It failed/);
  assert.equal(await page.locator("body").getAttribute("data-blanked"), null);
});

test("held pay is shown as held, and as paid once a verdict settles it", async (t) => {
  const page = await visitor(t);
  await page.goto(`${setting("SETTLING")}explorer/#/providers/1?epoch=2`);
  await sees(page, "held until it is verified");
  const held = await figure(page, "Reward");
  assert.notEqual(held, "0%");
  await card(page, "History").getByRole("columnheader", { name: "Still held" }).waitFor();
  await page.getByRole("link", { name: "Follow the latest" }).click();
  await sees(page, "Over 7 epochs");
  assert.deepEqual(await card(page, "History").getByRole("columnheader").allInnerTexts(), ["Epoch", "Paid"]);
  assert.deepEqual(await card(page, "History").getByRole("cell").allInnerTexts(), ["2", held]);
});

test("an emptied provider's page still says why it failed", async (t) => {
  const page = await visitor(t);
  await page.goto(`${setting("SETTLING")}explorer/#/providers/0`);
  await sees(page, "It failed when it was last challenged");
  await sees(page, /challenges failed\. The line is 10%/);
});

test("a mistyped epoch is not taken for the latest", async (t) => {
  for (const address of ["#/?epoch=2.", "?epoch=2."]) {
    const page = await visitor(t);
    await page.goto(PAGE + address);
    await sees(page, "is not an epoch's number");
    assert.equal(await page.locator("main h1").count(), 0);
  }
});

test("lost copies name their providers", async (t) => {
  const page = await visitor(t);
  await page.goto(`${PAGE}#/items`);
  const named = card(page, "Lost and suspect copies").locator("a[href*=providers]").filter({ hasNotText: /^ID / });
  const name = await named.first().innerText();
  await named.first().click();
  await card(page, "Details").waitFor();
  assert.equal(await page.locator("h1").innerText(), name);
});

test("a lost connection is not blamed on the auditors, and the page recovers from it", async (t) => {
  const page = await visitor(t);
  await page.goto(PAGE);
  await settled(page);
  await page.context().route("**/v1/**", (request) => request.abort());
  await page.getByRole("link", { name: "Auditors", exact: true }).click();
  await sees(page, /did not deliver v1\/epochs/);
  await sees(page, "check your connection");
  assert.doesNotMatch(await page.locator("main").innerText(), /quorum/);

  await page.reload();
  await sees(page, /did not deliver v1\/genesis/);
  await page.context().unrouteAll();
  await card(page, "Roster").waitFor();
});

test("a refused mesh stays refused after a click and a reload, and is not remembered", async (t) => {
  const page = await visitor(t);
  await page.goto(`${PAGE}#/providers/1?mesh=${WRONG}`);
  await sees(page, "This is not the pinned mesh");
  await page.getByRole("link", { name: "Overview" }).click();
  await page.locator("nav [aria-current]", { hasText: "Overview" }).waitFor();
  await page.reload();
  await sees(page, "This is not the pinned mesh");
  assert.equal(await page.evaluate(() => localStorage.length), 0);
});

test("one epoch's figures are never seen under another's number", async (t) => {
  const page = await visitor(t);
  await page.goto(`${PAGE}#/providers/2?epoch=11`);
  await card(page, "Details").waitFor();
  await settled(page);
  const proof = new EventEmitter();
  const [asked, released] = [once(proof, "asked"), once(proof, "released")];
  await page.context().route("**/v1/epochs/12/proof*", async (request) => {
    proof.emit("asked");
    await released;
    await request.continue();
  });
  await page.getByRole("link", { name: "Later" }).click();
  await asked;
  await page.locator(".stack .stack[aria-busy=true]").first().waitFor({ state: "attached" });
  assert.doesNotMatch(await page.locator("main").innerText(), /passing|Score/i);
  proof.emit("released");
  await sees(page, /in epoch 12\. It failed/);
});

test("a browser that denies storage still shows the mesh, and keeps a pin in the address", async (t) => {
  const page = await visitor(t);
  await page.addInitScript(`Object.defineProperty(window, "localStorage", { get() { throw new Error("denied"); } })`);
  await page.goto(PAGE);
  assert.equal(await figure(page, "Signers"), "22 of 32");
  await page.getByRole("link", { name: "pin it" }).click();
  await page.getByRole("textbox").fill(WRONG);
  await page.getByRole("button", { name: "Pin", exact: true }).click();
  await page.getByRole("button", { name: "Pin it anyway" }).click();
  await sees(page, "This is not the pinned mesh");
});

test("a portal's page is not taken for a lie, and the page recovers from it", async (t) => {
  const page = await visitor(t);
  const portal = { contentType: "text/html", body: "<!doctype html><p>Sign in" };
  await page.context().route("**/v1/epochs/*/{proof*,table}", (request) => request.fulfill(portal));
  await page.goto(PAGE);
  await sees(page, "Not available");
  await page.context().unrouteAll();
  assert.equal(await figure(page, "Signers"), "22 of 32");
});

test("the overview counts the copies at failed providers", async (t) => {
  const page = await visitor(t);
  await page.goto(PAGE);
  const numbers = /([\d,]+) of ([\d,]+)/.exec(await card(page, "Copies passing").locator("p").innerText()) ?? [];
  const [, passing = 0, all = 0] = numbers.map((text) => Number(text.replaceAll(",", "")));
  assert.ok(all - passing > 100);
  await sees(page, `${(all - passing).toLocaleString("en-US")} copies do not pass`);
});

test("an auditor that reported every slot is not called absent", async (t) => {
  const page = await visitor(t);
  await page.goto(`${setting("LAGGING")}explorer/#/auditors`);
  const conduct = (name: string) => page.getByRole("row").filter({ hasText: name }).locator(".badge").innerText();
  assert.equal(await conduct("auditor-0"), "absent");
  assert.equal(await conduct("auditor-1"), "few challenges");
});
