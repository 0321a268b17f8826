// Every page against honest servers. e2e/explorer/meshes_test.go says what happens in this mesh.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { card, DESKTOP, figure, PHONE, providerRows, sees, setting, settled, shoot, visitor } from "./browser.js";

const MARKUP = '<img src=x onerror="alert(1)"><b>&amp;</b>';
const LIVE = `${setting("LIVE")}explorer/`;
const STATIC = `${setting("STATIC")}explorer/`;

const SOURCES = {
  "an auditor": LIVE,
  "a static mirror": STATIC,
  "a mirror's page reading an auditor": `${STATIC}?server=${setting("LIVE")}`,
};

for (const [source, address] of Object.entries(SOURCES)) {
  describe(source, () => {
    test("the overview's totals agree with the list of providers", async (t) => {
      const page = await visitor(t);
      await page.goto(address);
      assert.equal(await figure(page, "Signers"), "22 of 32");
      assert.equal(await page.locator("h1").innerText(), "Epoch 12");
      await sees(page, "on time");
      await settled(page);
      assert.equal(await card(page, "History").locator(".bars a").count(), 12);
      const passing = await card(page, "Providers passing").locator("p").innerText();

      await page.getByRole("link", { name: "Providers", exact: true }).click();
      await page.getByRole("button", { name: "Passing", exact: true }).click();
      await page.locator("output").getByText(passing).waitFor();
    });

    test("a suspended provider is marked until the bulletin is stale", async (t) => {
      const page = await visitor(t);
      await page.goto(address);
      await card(page, "Suspended now").getByRole("link", { name: "provider-7" }).waitFor();
      await shoot(page, "suspended");
      await card(page, "Suspended now").getByRole("link").click();
      await page.locator(".heading").getByText("suspended: down").waitFor();
      await page.clock.setFixedTime(Date.now() + 6 * 60_000);
      await page.getByText("suspended: down").waitFor({ state: "detached" });
    });

    test("the grid tells colluders, an outage, data loss and slander apart", async (t) => {
      const page = await visitor(t);
      const readings = ["Answered everyone", "answering only colluders", "an outage", "data loss", "slander"];
      for (const [provider, reading] of readings.entries()) {
        await page.goto(`${address}#/providers/${provider}`);
        await sees(page, reading);
      }
      await page.getByTitle("auditor-2, slot 0").click();
      await sees(page, /Signature and inclusion verified .*: 0 passed, 1 unanswered/);
    });

    test("items are found with their holders, or proved absent", async (t) => {
      const page = await visitor(t);
      await page.goto(`${address}#/items`);
      const lookUp = async (text: string) => {
        await page.getByRole("textbox").fill(text);
        await page.keyboard.press("Enter");
      };
      await lookUp(` ${setting("LOST").toUpperCase()} `);
      await sees(page, "0 of 3 copies passing");
      assert.deepEqual(await card(page, "Holders").locator("td:nth-child(2)").allInnerTexts(), [
        "lost",
        "provider failed",
        "provider failed",
      ]);
      await lookUp("ab".repeat(32));
      await sees(page, "Proved absent");
      await lookUp("not a hash");
      await sees(page, "not 64 hex digits");
      await page.goto(`${address}#/providers/400`);
      await sees(page, "Epoch 12 has no provider 400");
    });

    test("colluders stand apart, and a fork has its proof", async (t) => {
      const page = await visitor(t);
      await page.goto(`${address}#/auditors`);
      await sees(page, "7 distrusted");
      await settled(page);
      const apart = await card(page, "Trust over time").locator("polyline.accent").allTextContents();
      assert.deepEqual(apart.sort(), [MARKUP, ...[0, 1, 2, 3, 4, 5].map((id) => `auditor-${id}`)]);
      await page.getByRole("link", { name: "fork in epoch 11" }).click();
      await sees(page, "two different reports for slot 0 of epoch 11");
    });

    test("an earlier epoch is shown under the roster that signed it", async (t) => {
      const page = await visitor(t);
      await page.goto(`${address}#/?epoch=2`);
      assert.equal(await figure(page, "Signers"), "21 of 31");
      await page.getByRole("link", { name: "Auditors", exact: true }).click();
      await sees(page, "0 distrusted");
    });
  });
}

test("names are shown as text, never as markup", async (t) => {
  const page = await visitor(t);
  for (const route of ["providers/0", "auditors", "auditors/30", `items/${setting("LOST")}`, "providers"]) {
    await page.goto("about:blank");
    await page.goto(`${STATIC}#/${route}`);
    if (route === "providers") await page.getByRole("searchbox").fill("<img");
    await page.locator("main bdi").getByText(MARKUP, { exact: true }).first().waitFor();
    await settled(page);
    assert.equal(await page.locator("main img, main bdi *").count(), 0);
  }
});

test("the policy would stop markup even on a static server", async (t) => {
  const page = await visitor(t);
  await page.goto(STATIC);
  await assert.rejects(
    page.evaluate((markup) => (document.body.innerHTML = markup), MARKUP),
    /TrustedHTML/,
  );
});

test("providers can be searched and sorted", async (t) => {
  const page = await visitor(t);
  await page.goto(`${LIVE}#/providers`);
  await page.getByRole("searchbox").fill("PROVIDER-39");
  await sees(page, "11 of 400");
  await page.getByRole("button", { name: "Name" }).click();
  await page.getByRole("button", { name: "Name" }).click();
  await page.locator("[aria-sort=descending]").waitFor();
  const names = await providerRows(page).getByRole("link").allInnerTexts();
  assert.deepEqual([names[0], names.at(-1)], ["provider-399", "provider-39"]);
});

test("a provider's page lists its failed items and wrong jobs", async (t) => {
  const page = await visitor(t);
  await page.goto(`${LIVE}#/providers/0`);
  await card(page, "Failed items")
    .getByRole("link", { name: setting("LOST").slice(0, 8) })
    .waitFor();
  await page.goto(`${setting("VECTORS")}explorer/#/providers/11?epoch=2`);
  await sees(page, "barred from jobs");
  await card(page, "Wrong job results").getByRole("cell", { name: "26", exact: true }).waitFor();
});

test("a late verdict is announced on every page", async (t) => {
  const page = await visitor(t);
  await page.clock.setFixedTime(Date.now() + 3 * 3600_000);
  for (const route of ["providers", ""]) {
    await page.goto(`${LIVE}#/${route}`);
    await page.getByRole("alert").getByText("The next verdict is late").waitFor();
  }
  assert.equal(await figure(page, "Age"), "3 h");
  await shoot(page, "late");
});

test("nonsense in the address is refused plainly", async (t) => {
  const page = await visitor(t);
  const routes = {
    "providers/4294967296": "no such page",
    "?epoch=99": "Not available",
    "auditors/<b>": "no such page",
    "items/zz": "not 64 hex",
  };
  for (const [route, text] of Object.entries(routes)) {
    await page.goto(`${LIVE}#/${route}`);
    await sees(page, text);
  }
});

for (const [device, viewport] of Object.entries({ desktop: DESKTOP, phone: PHONE })) {
  test(`every page fits a ${device}`, async (t) => {
    const page = await visitor(t, { viewport, colorScheme: device === "phone" ? "dark" : "light" });
    const routes = [
      "",
      "providers",
      "providers/0",
      "providers/1",
      "providers/2",
      "items",
      `items/${setting("LOST")}`,
      "auditors",
      "auditors/30",
      "fingerprint",
    ];
    for (const route of routes) {
      await page.goto("about:blank");
      await page.goto(`${LIVE}?mesh=${setting("MESH")}#/${route}`);
      await settled(page);
      assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), viewport.width, route);
      await shoot(page, `${device}-${route.slice(0, 11).replace("/", "-") || "overview"}`);
    }
  });
}
