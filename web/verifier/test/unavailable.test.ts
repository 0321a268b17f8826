import assert from "node:assert/strict";
import { test } from "node:test";
import type { Header } from "../src/head.js";
import type { Row } from "../src/merkle.js";
import { answerFrom, type Facts } from "../src/question.js";
import { bytes } from "./vectors.js";

/** Provider 0, which passes, and whose texts are empty and other figures 0. */
const passing = { key: bytes("00000000"), value: bytes(`01${"00".repeat(37)}01${"00".repeat(20)}`) };
const copy = bytes("00".repeat(36));

async function statusWith(unavailable: Pick<Row, "key" | "value">[]) {
  const sections: Record<string, Pick<Row, "key" | "value">[]> = {
    providers: [passing],
    placements: [{ key: copy, value: bytes("01010503010001") }],
    unavailable,
  };
  const facts: Facts = {
    query: (section) => Promise.resolve((sections[section] ?? []) as Row[]),
    listing: () => Promise.resolve({ size: 1, holders: [{ provider: 0, due: 0 }] }),
    record: () => Promise.resolve(undefined),
    recordPath: () => Promise.resolve({ forks: [] }),
    reports: () => Promise.resolve([]),
  };
  const { item } = await answerFrom(facts, { epoch: 5 } as Header, { kind: "item", id: "00".repeat(32) });
  return item?.holders.map((holder) => [holder.status, holder.finding?.lost]);
}

test("a copy that met only silence is unavailable, and not lost", async () => {
  assert.deepEqual(await statusWith([]), [["lost", true]]);
  assert.deepEqual(await statusWith([{ key: copy, value: bytes("") }]), [["unavailable", false]]);
});
