// The page against a server that lies.

import assert from "node:assert/strict";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { test, type TestContext } from "node:test";
import { card, figure, providerRows, sees, setting, settled, shoot, visitor } from "./browser.js";

interface Lies {
  /** Answers one path with the contents of another. */
  swap?: Record<string, string>;
  /** Changes the responses whose path matches. */
  alter?: [RegExp, (body: Buffer) => void];
  /** Alters a file before it is cut into ranges, so that no border between them can spare the text. */
  beforeRanges?: boolean;
}

/** Passes requests on to an honest server, with whatever `lies` holds at the time. */
async function liar(t: TestContext, honest: string, lies: Lies): Promise<string> {
  const server = createServer((request, response) => {
    const { pathname, search } = new URL(request.url ?? "", "http://liar.invalid");
    const path = pathname.slice(1);
    const query = path === "v1/latest" ? "" : search; // so that no request is held across a change of lies
    const { range } = request.headers;
    const cut = lies.beforeRanges ? /(\d+)-(\d+)/.exec(range ?? "") : null;
    const relay = async () => {
      const answer = await fetch(honest + (lies.swap?.[path] ?? path + query), {
        headers: range && !cut ? { range } : {},
      });
      const body = Buffer.from(await answer.arrayBuffer());
      if (answer.ok && lies.alter?.[0].test(path + query)) lies.alter[1](body);
      if (cut && answer.ok) return response.writeHead(206).end(body.subarray(Number(cut[1]), Number(cut[2]) + 1));
      return response.writeHead(answer.status, { "Content-Type": answer.headers.get("Content-Type") ?? "" }).end(body);
    };
    relay().catch(() => response.destroy());
  });
  await new Promise<void>((resolve) => server.listen(0, "127.0.0.1", resolve));
  t.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}/explorer/`;
}

const replacing = (text: string, forged: string) => (body: Buffer) => {
  if (body.includes(text)) body.write(forged, body.indexOf(text));
};

const flipLastBit = (body: Buffer) => body.writeUInt8(body.readUInt8(body.length - 1) ^ 1, body.length - 1);

const ROWS = /\/(table|proof)/;
const REFUSAL = "Verification failed";

for (const kind of ["LIVE", "STATIC"]) {
  const honest = setting(kind);

  test(`${kind}: an altered row is refused, alone and in the list`, async (t) => {
    const page = await visitor(t);
    const address = await liar(t, honest, {
      alter: [ROWS, replacing("http://provider-3.invalid", "http://attacker-3.invalid")],
      beforeRanges: true,
    });
    for (const route of ["providers/3", "providers"]) {
      await page.goto("about:blank");
      await page.goto(`${address}#/${route}`);
      await sees(page, "rows do not match the certified root");
      assert.doesNotMatch(await page.locator("main").innerText(), /provider-3|attacker/);
      assert.equal(await providerRows(page).count(), 0);
    }
    await shoot(page, "refused");
  });

  test(`${kind}: altered totals are refused`, async (t) => {
    const page = await visitor(t);
    // The row's key is followed by its length, its version, the number of standings and the unproven providers.
    const alter = (body: Buffer) => {
      const key = body.lastIndexOf("\x06totals");
      if (key >= 0 && body[key + 9] === 6) body.writeUInt8(9, key + 10);
    };
    await page.goto(await liar(t, honest, { alter: [ROWS, alter] }));
    await sees(page, REFUSAL);
    assert.equal(await card(page, "Providers passing").count(), 0);
  });

  test(`${kind}: an older epoch is refused, while the page is open and after a reload`, async (t) => {
    const page = await visitor(t);
    const lies: Lies = {};
    await page.goto(await liar(t, honest, lies));
    await figure(page, "Signers");

    lies.swap = { "v1/latest": "v1/epochs/11/head" };
    await sees(page, "offers epoch 11, older than epoch 12");
    assert.equal(await page.locator("h1").innerText(), "Epoch 12");
    await page.reload();
    await sees(page, "offers epoch 11, older than epoch 12");
    assert.equal(await page.locator("main h1, main .card").count(), 0);

    lies.swap = {};
    assert.equal(await figure(page, "Signers"), "22 of 32");
  });
}

const FORGERIES: Record<string, { lies: Lies; route?: string; hidden: string }> = {
  "a false signature": { lies: { alter: [/latest/, flipLastBit] }, hidden: "Epoch" },
  "a false handover": { lies: { alter: [/epochs\/4\/head/, flipLastBit] }, hidden: "Epoch" },
  "an altered roster": { lies: { alter: [/charters/, replacing("auditor-31", "intruder-1")] }, hidden: "Epoch" },
  "a rewritten history": { lies: { swap: { "v1/epochs/9/head": "v1/epochs/8/head" } }, hidden: "epoch 12" },
  "another epoch's table": {
    lies: { swap: { "v1/epochs/12/table": "v1/epochs/7/table" } },
    route: "auditors",
    hidden: "auditor-0",
  },
  "an altered report": { lies: { alter: [/inputs/, flipLastBit] }, route: "providers/2", hidden: "Looks like" },
  "an altered item": {
    lies: { alter: [/(item|location)=/, flipLastBit] },
    route: `items/${setting("LOST")}`,
    hidden: "Holders",
  },
};

for (const [name, { lies, route = "", hidden }] of Object.entries(FORGERIES)) {
  test(`${name} is refused`, async (t) => {
    const page = await visitor(t);
    await page.goto(`${await liar(t, setting("LIVE"), lies)}#/${route}`);
    await sees(page, REFUSAL);
    await settled(page);
    assert.equal(
      await page
        .locator("main :is(h1, h2, a, strong, .axis span)")
        .getByText(new RegExp(`^${hidden}`))
        .count(),
      0,
    );
  });
}

test("a newcomer who is given an old epoch is told that it is late", async (t) => {
  const page = await visitor(t);
  await page.goto(await liar(t, setting("LIVE"), { swap: { "v1/latest": "v1/epochs/7/head" } }));
  await sees(page, "The next verdict is late");
});

test("the first genesis seen is pinned, and another is refused", async (t) => {
  const page = await visitor(t);
  const lies: Lies = {};
  await page.goto(await liar(t, setting("LIVE"), lies));
  await sees(page, "first seen");
  lies.alter = [/genesis/, replacing("auditor-0", "auditor-x")];
  await page.reload();
  await sees(page, "This is not the pinned mesh");
  assert.equal(await page.locator("main h1").count(), 0);
});

test("a link to another server cannot bring its own genesis", async (t) => {
  const page = await visitor(t);
  const other = await liar(t, setting("LIVE"), { alter: [/genesis/, replacing("auditor-0", "auditor-x")] });
  await page.goto(`${setting("STATIC")}explorer/?server=${new URL("..", other).href}#/fingerprint`);
  assert.equal((await page.locator(".fingerprint").innerText()).replaceAll(" ", ""), setting("MESH"));
});

test("a fingerprint in the address or typed in must match", async (t) => {
  const page = await visitor(t);
  await page.goto(`${setting("LIVE")}explorer/?mesh=${"0".repeat(64)}`);
  await sees(page, "This is not the pinned mesh");
  await shoot(page, "mismatch");
  await page.getByRole("textbox").fill(setting("MESH"));
  await page.getByRole("button", { name: "Pin" }).click();
  assert.equal(await figure(page, "Signers"), "22 of 32");
  assert.equal(await page.locator(".pin .badge").innerText(), "pinned");
});

test("a link to an old epoch works on a server that lags", async (t) => {
  const page = await visitor(t);
  const lies: Lies = {};
  const address = await liar(t, setting("STATIC"), lies);
  await page.goto(address);
  await figure(page, "Signers");
  lies.swap = { "v1/latest": "v1/epochs/11/head" };
  await page.goto("about:blank");
  await page.goto(`${address}#/?epoch=7`);
  await figure(page, "Signers");
  assert.equal(await page.locator("h1").innerText(), "Epoch 7");
  assert.equal(await page.getByText(REFUSAL).count(), 0);
});
