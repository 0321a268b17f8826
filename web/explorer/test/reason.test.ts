import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { type Judged, reason } from "../src/reason.js";

const cases = JSON.parse(readFileSync(new URL("../../../testdata/reasons.json", import.meta.url), "utf8")) as {
  says?: string;
  row: Partial<Judged>;
}[];

const NOTHING: Judged = {
  standing: "unproven",
  unverified: false,
  disputed: false,
  runs: 0,
  challenges: 0,
  reporters: 0,
  harshFailures: 0,
  harshChallenges: 0,
  endedRuns: 0,
  plannedRuns: 0,
  shutOutBy: 0,
  accusers: 0,
  lost: 0,
  suspect: 0,
  passingBytes: 0n,
};

test("each standing has the reason that the explain command gives, and no other", () => {
  for (const { says, row } of cases) {
    const text = reason({ ...NOTHING, ...row }, 7);
    for (const other of cases) if (other.says) assert.equal(text.includes(other.says), other.says === says, text);
    assert.equal(text.includes("The failure is disputed"), row.disputed ?? false, text);
  }
});

test("a dispute is put down to few accusers only if they are few", () => {
  for (const accusers of [2, 7]) {
    const text = reason({ ...NOTHING, standing: "failed-rate", runs: 1, challenges: 7, disputed: true, accusers }, 7);
    assert.equal(text.includes("no more than that accuse it"), accusers === 2, text);
  }
});
