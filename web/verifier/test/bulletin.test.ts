import assert from "node:assert/strict";
import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { isStale, Refused, volatileMemory } from "../src/index.js";
import { folderMemory } from "../src/node.js";
import { flip, mirror, siteFile, verifierOf } from "./vectors.js";

const [older, newer] = [siteFile("../bulletin-empty"), siteFile("../bulletin")];

async function read(bulletin: Uint8Array, memory = volatileMemory(), epoch = 1) {
  const site = mirror({ "v1/latest": siteFile(`v1/epochs/${epoch}/head`), "v1/bulletin": bulletin });
  const verifier = verifierOf(site, memory);
  return verifier.bulletin(await verifier.latest());
}

test("a bulletin gives each listed provider's reason, and is stale after five minutes", async () => {
  const bulletin = await read(newer);
  assert.deepEqual(Object.fromEntries(bulletin.entries), { 1: "down", 2: "answering", 70000: "flaky" });
  assert.deepEqual(
    [-301, 0, 299, 301].map((seconds) => isStale(bulletin, bulletin.millis + 1000 * seconds)),
    [true, false, false, true],
  );
});

test("a change to any byte of a bulletin is refused", async () => {
  const memory = volatileMemory();
  for (const i of newer.keys()) await assert.rejects(read(flip(newer, i), memory), Refused);
});

test("a retired roster's bulletin is refused", () => assert.rejects(read(newer, volatileMemory(), 8), /roster/));

test("a verifier never goes back to an older bulletin, even after a restart", async (t) => {
  const folder = await mkdtemp(join(tmpdir(), "verifier-"));
  t.after(() => rm(folder, { recursive: true }));
  const volatile = volatileMemory();
  for (const memory of [() => volatile, () => folderMemory(folder)]) {
    for (const bulletin of [older, newer, newer]) await read(bulletin, memory());
    await assert.rejects(read(older, memory()), /older/);
  }
});
