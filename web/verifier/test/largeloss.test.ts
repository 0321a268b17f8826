import assert from "node:assert/strict";
import { test } from "node:test";
import type { Header } from "../src/head.js";
import type { Row } from "../src/merkle.js";
import { answerFrom, type Facts } from "../src/question.js";
import { bytes } from "./vectors.js";

/** Provider 0, which passes, and whose texts are empty and other figures 0. */
const passing = { key: bytes("00000000"), value: bytes(`01${"00".repeat(37)}01${"00".repeat(20)}`) };

async function withLargeLossAt(provider: string) {
  const sections: Record<string, Pick<Row, "key" | "value">[]> = {
    providers: [passing],
    "large losses": [{ key: bytes(provider), value: bytes("0104") }],
  };
  const facts: Facts = {
    query: (section, { key }) =>
      Promise.resolve((sections[section] ?? []).filter((row) => Buffer.compare(row.key, key) === 0) as Row[]),
    listing: () => Promise.resolve({ size: 1, holders: [{ provider: 0, due: 0 }] }),
    record: () => Promise.resolve(undefined),
    recordPath: () => Promise.resolve({ forks: [] }),
    reports: () => Promise.resolve([]),
  };
  const { item } = await answerFrom(facts, { epoch: 5 } as Header, { kind: "item", id: "00".repeat(32) });
  return item?.holders.map((holder) => [holder.status, holder.largeLoss]);
}

test("a copy is suspect while its provider has a large loss", async () => {
  assert.deepEqual(await withLargeLossAt("00000000"), [["suspect", 4]]);
  assert.deepEqual(await withLargeLossAt("00000001"), [["passing", undefined]]);
});
