// The page against the commands that it prints. e2e/explorer/commands_test.go makes the meshes.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Locator } from "playwright-core";
import { percent } from "../src/format.js";
import { card, run, sees, setting, settled, shoot, visitor } from "./browser.js";

const PAGE = `${setting("CONVICTING")}explorer/`;

/** Saves the genesis by the link in a card, and runs the card's command beside it. */
async function follow(advice: Locator, flags = ""): Promise<string> {
  const saving = advice.page().waitForEvent("download");
  await advice.getByRole("link", { name: "genesis.json" }).click();
  const file = await saving;
  await file.saveAs(`${setting("FOLDER")}/${file.suggestedFilename()}`);
  return run(`${await advice.locator("code", { hasText: "auditmesh" }).innerText()} ${flags}`, setting("FOLDER"));
}

for (const [who, id] of Object.entries({ convicted: 0, pardoned: 1 })) {
  test(`a ${who} provider's earnings are those of rewards at each epoch`, async (t) => {
    const page = await visitor(t);
    for (const epoch of [2, 3, 5, 8]) {
      await page.goto(`${PAGE}#/providers/${id}?epoch=${epoch}`);
      await sees(page, `for epochs 1 to ${epoch}.`);
      await settled(page);
      const earnings = card(page, "Earnings");
      const slip = JSON.parse(
        await run(
          `auditmesh rewards --provider id:${id} --from 1 --to ${epoch} --budget 100.000000 --genesis ${setting("GENESIS")} --json`,
        ),
      ) as { payments: { amount: string }[]; withheld: string };
      const shown = await earnings.innerText();
      assert.deepEqual(
        [/paid (\S+)/.exec(shown)?.[1], /(\S+) is withheld/.exec(shown)?.[1] ?? "0%"],
        [slip.payments[0]?.amount, slip.withheld].map((amount) => percent(Number(amount), 100)),
        `epoch ${epoch}`,
      );
      assert.equal(Number(slip.withheld) > 0, who === "convicted");
    }
    await shoot(page, who);
    assert.match(await follow(card(page, "Earnings")), /earned in epochs 1 to 8/);
  });
}

test("earnings say so if the newest verdict, which may convict or pardon, cannot be read", async (t) => {
  const page = await visitor(t);
  await page.context().route(/\/latest/, (route) => route.fulfill({ status: 503 }));
  await page.goto(`${PAGE}#/providers/0?epoch=2`);
  await sees(page, "A later conviction or pardon may have changed that");
  await page.context().unrouteAll();
  await sees(page, "is withheld");
});

test("the command that recomputes a verdict runs as printed", async (t) => {
  const page = await visitor(t);
  await page.goto(`${PAGE}#/fingerprint`);
  await follow(card(page, "What is checked"));
});

test("a list of failed copies says which it leaves out", async (t) => {
  const page = await visitor(t);
  const emptied = `${setting("EMPTIED")}explorer/`;
  await page.goto(`${emptied}#/providers/0`);
  await card(page, "Failed items").getByText("all its other copies are suspect").waitFor();
  await shoot(page, "large-loss");
  await page.goto(`${emptied}#/providers/1`);
  await card(page, "Failed items").getByText("none of its copies passes").waitFor();
  await page.goto(`${emptied}#/items`);
  await settled(page);
  assert.match(await card(page, "Lost and suspect copies").innerText(), /provider-0.*all its other copies are suspect/);
  assert.match(await card(page, "Lost and suspect copies").innerText(), /copies at failed providers/);
});
