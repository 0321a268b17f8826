// What the page says where it could easily mislead. e2e/explorer/wording_test.go makes the meshes.

import assert from "node:assert/strict";
import { test } from "node:test";
import { WHOLE } from "../../verifier/src/index.js";
import { percent } from "../src/format.js";
import { card, providerRows, sees, setting, shoot, visitor } from "./browser.js";

const PAGE = `${setting("OUTAGE")}explorer/`;
const WRONG = "0".repeat(64);

test("the list shows a suspended provider as such, until the bulletin is stale", async (t) => {
  const page = await visitor(t);
  await page.goto(PAGE);
  await card(page, "Suspended now").getByRole("table").waitFor();
  await page.getByRole("link", { name: "Providers", exact: true }).click();
  const badge = providerRows(page).filter({ hasText: "provider-1" }).locator(".badge");
  assert.equal(await badge.innerText(), "suspended: drops reads");
  await shoot(page, "suspended-in-list");
  await page.clock.setFixedTime(Date.now() + 6 * 60_000);
  await badge.getByText("passing").waitFor();
});

test("the overview counts the failed providers, which no bulletin lists", async (t) => {
  const page = await visitor(t);
  await page.goto(`${setting("QUIET")}explorer/`);
  await sees(page, "by the bulletin of");
  assert.match(await card(page, "Suspended now").innerText(), /has failed 1 provider, which may still be down/);
});

test("a provider with no copy left is not explained by a lack of reports", async (t) => {
  const page = await visitor(t);
  await page.goto(`${setting("WIPED")}explorer/#/providers/0`);
  assert.match(await page.locator(".heading p").innerText(), /Nobody challenged it\. None of its copies passes/);
});

test("an old epoch's earnings are those of the command beside them", async (t) => {
  const page = await visitor(t);
  await page.goto(`${setting("SETTLING")}explorer/#/providers/1?epoch=2`);
  await sees(page, "For an amount of money");
  assert.equal(
    await card(page, "Earnings").locator("p").first().innerText(),
    `It is paid ${percent(Number(setting("PAID")), 2 * WHOLE)} for epochs 1 to 2. For an amount of money, ` +
      "save genesis.json, and in its folder run auditmesh rewards --provider id:1 --from 1 --to 2 --budget 100.00 " +
      "with the archive's budget.",
  );
});

test("a typed fingerprint that is refused is not called pinned", async (t) => {
  const page = await visitor(t);
  await page.goto(`${PAGE}?mesh=${setting("MESH")}#/fingerprint`);
  await page.getByRole("textbox").fill(WRONG);
  await page.getByRole("button", { name: "Pin", exact: true }).click();
  await sees(page, "That is not this mesh's fingerprint");
  assert.doesNotMatch(await card(page, "Genesis fingerprint").innerText(), /Pinned|It matches/);
});

test("a wrong fingerprint in a link is not called pinned", async (t) => {
  const page = await visitor(t);
  await page.goto(`${PAGE}?mesh=${WRONG}`);
  await sees(page, WRONG);
  assert.deepEqual(await page.locator("dt").allInnerTexts(), ["In the address", "Offered"]);
});

test("a server that is no URL is refused with what to correct", async (t) => {
  const page = await visitor(t);
  for (const server of ["nonsense", "auditor:7000", ""]) {
    await page.goto(`${PAGE}?server=${server}`);
    assert.match(await page.locator(".notice").first().innerText(), /\?server=.*Give a whole URL/);
  }
});

test("the list shows a failed provider that answers again", async (t) => {
  const page = await visitor(t);
  await page.goto(`${setting("BACK")}#/providers`);
  await page.getByRole("cell", { name: "answers again" }).waitFor();
  await shoot(page, "answers-again");
});
