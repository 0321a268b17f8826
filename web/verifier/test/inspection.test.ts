import assert from "node:assert/strict";
import { test } from "node:test";
import { decodeProvider, hasFailed } from "../src/rows.js";

// The Go package of verdicts holds its encoder to the same bytes.
const CONVICT =
  "01070170000000000000000000000000000000000000000000000000000000000000000000001006000000050000000000000000000000000000000002ac02ee050919fa010100018020";

test("a row with an inspection has the archive's reason, and the auditors' own standing", () => {
  const row = decodeProvider({
    index: 7,
    leaf: new Uint8Array(32),
    key: Uint8Array.of(0, 0, 0, 7),
    value: Buffer.from(CONVICT, "hex"),
  });
  assert.ok(row.standing === "failed-inspection" && hasFailed(row.standing));
  assert.deepEqual(row.inspection, {
    failed: "serving",
    lastPassed: 300,
    forfeit: 750,
    limitedSince: 9,
    cutPercent: 25,
    cut: 250,
    auditStanding: "passing",
    auditDisputed: false,
    auditUnverified: true,
    auditPassingBytes: 4096n,
  });
});
