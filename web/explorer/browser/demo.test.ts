// Against the demo's real auditors and providers.

import assert from "node:assert/strict";
import { test } from "node:test";
import { card, figure, providerRows, sees, setting, settled, shoot, visitor } from "./browser.js";

test("the page moves to each new verdict by itself", async (t) => {
  const page = await visitor(t);
  await page.goto(new URL("/", setting("PAGE")).href);
  assert.match(await figure(page, "Signers"), /^[56] of 7$/);
  const first = Number((await page.locator("h1").innerText()).replace("Epoch ", ""));
  await page.waitForFunction(
    (first) => Number(document.querySelector("h1")?.innerText.replace("Epoch ", "")) > first,
    first,
  );
  await card(page, "History")
    .getByRole("link", { name: String(first), exact: true })
    .waitFor();
  await shoot(page, "demo");
});

test("it finds the emptied provider, the corrupted copy and the killed auditor", async (t) => {
  const page = await visitor(t);
  await page.goto(`${setting("PAGE")}#/providers`);
  await providerRows(page).filter({ hasText: "failed" }).getByRole("link").first().click();
  await sees(page, "Looks like data loss");
  await settled(page);
  await shoot(page, "demo-provider");

  await page.getByRole("link", { name: "Items", exact: true }).click();
  await page.getByRole("row").filter({ hasText: "unavailable" }).getByRole("link").first().click();
  await card(page, "Holders").getByText("unavailable", { exact: true }).first().waitFor();
  await sees(page, /^A margin of \d shards?, and/);
  await sees(page, "Any 4 of its 8 shards give all its bytes.");
  await shoot(page, "demo-item");

  await page.getByRole("link", { name: "Auditors", exact: true }).click();
  await card(page, "Roster").getByText("absent").first().waitFor();
});
