// The page's sums against those of the Go code. e2e/explorer/sums_test.go makes the mesh, and gives the right figures.

import assert from "node:assert/strict";
import { test } from "node:test";
import { gunzipSync, gzipSync } from "node:zlib";
import { parseGenesis, Site, Verifier, volatileMemory, WHOLE } from "../../verifier/src/index.js";
import { count, percent } from "../src/format.js";
import { card, DESKTOP, PHONE, sees, setting, settled, shoot, visitor } from "./browser.js";

const PAGE = `${setting("LIVE")}explorer/`;
const EARNED = JSON.parse(setting("EARNED")) as { from: number; to: number; paid: number; held: number }[];
const BY_GOOD = JSON.parse(setting("BY_GOOD")) as number[];

for (const [device, viewport] of Object.entries({ desktop: DESKTOP, phone: PHONE })) {
  test(`earnings are those of rewards, on a ${device}`, async (t) => {
    const page = await visitor(t, { viewport });
    await page.goto(`${PAGE}#/providers/0`);
    await sees(page, setting("WORDS"));
    await sees(page, "For an amount of money");
    assert.deepEqual(
      await card(page, "Earnings").getByRole("cell").allInnerTexts(),
      EARNED.flatMap(({ from, to, paid, held }) => [
        `${from}–${to}`,
        ...[paid, held].map((share) => percent(share, (to - from + 1) * WHOLE)),
      ]),
    );
    await settled(page);
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), viewport.width);
    await shoot(page, `${device}-earnings`);
  });

  test(`good copies are those of repair status, on a ${device}`, async (t) => {
    const page = await visitor(t, { viewport });
    await page.goto(`${PAGE}#/items`);
    await page.getByRole("button", { name: "Count copies" }).click();
    await sees(page, "the verdict and the bulletin have nothing against it");
    await sees(page, /^All .* items$/);
    assert.deepEqual(await card(page, "Items by good copies").locator("li b").allInnerTexts(), BY_GOOD.map(count));
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), viewport.width);
    await shoot(page, `${device}-copies`);
  });
}

async function latest(alter = (_path: string, body: Buffer) => body) {
  const site = new Site(setting("LIVE"), {
    async fetch(url, init) {
      const honest = await fetch(url, init);
      const body = alter((url as URL).pathname, Buffer.from(await honest.arrayBuffer()));
      return new Response(new Uint8Array(body), { status: honest.status });
    },
  });
  return new Verifier(parseGenesis(await site.genesis()), site, volatileMemory()).latest();
}

test("a sample says that it is one, and has what each item's proof has", async () => {
  const verdict = await latest();
  const { items, whole } = await verdict.sample(100);
  assert.deepEqual([whole, new Set(items.map(({ id }) => id)).size], [false, 100]);
  for (const item of items) assert.deepEqual(item, await verdict.item(item.id));
});

test("an altered tree file or statement is refused", async () => {
  const honest = await latest();
  const flip = (body: Buffer, hex = "") => {
    const at = body.indexOf(hex, 0, "hex");
    return Buffer.from(body.map((byte, i) => (at >= 0 && i === at + 31 ? byte ^ 1 : byte)));
  };
  const { items } = await honest.sample(100);
  const lying = await latest((path, body) => {
    if (path.includes("/statements/")) return gzipSync(flip(gunzipSync(body), honest.header.mesh));
    return path.includes("/catalog/") ? flip(body, items[50]?.id) : body;
  });
  await assert.rejects(lying.sample(100), /does not match the certified catalog/);
  await assert.rejects(lying.pay(0, 1), /later ones do not build on/);
});
