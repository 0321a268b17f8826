import assert from "node:assert/strict";
import { test } from "node:test";
import type { Header } from "../src/head.js";
import type { Row } from "../src/merkle.js";
import { answerFrom, type Facts } from "../src/question.js";
import { bytes } from "./vectors.js";

/** Provider 0, which passes, and whose texts are empty and other figures 0. */
const passing = { key: bytes("00000000"), value: bytes(`01${"00".repeat(37)}01${"00".repeat(20)}`) };
const sixToEleven = { key: bytes("0000000000000006"), value: bytes("010b") };

async function copyListedAsDueIn(due: number, epoch: number) {
  const sections: Record<string, Pick<Row, "key" | "value">[]> = { providers: [passing], postponed: [sixToEleven] };
  const facts: Facts = {
    query: (section, { key }) =>
      Promise.resolve((sections[section] ?? []).filter((row) => Buffer.compare(row.key, key) === 0) as Row[]),
    listing: () => Promise.resolve({ size: 1, holders: [{ provider: 0, due }] }),
    record: () => Promise.resolve(undefined),
    recordPath: () => Promise.resolve({ forks: [] }),
    reports: () => Promise.resolve([]),
  };
  const { item } = await answerFrom(facts, { epoch } as Header, { kind: "item", id: "00".repeat(32) });
  return item?.holders.map((holder) => [holder.status, holder.due]);
}

test("a postponed copy is still being copied", async () => {
  assert.deepEqual(await copyListedAsDueIn(6, 10), [["copying", 11]]);
  assert.deepEqual(await copyListedAsDueIn(7, 10), [["passing", 7]]);
});
