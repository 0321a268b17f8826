import assert from "node:assert/strict";
import { test } from "node:test";
import { decodeGrounds, groundsKey } from "../src/grounds.js";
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

test("the grounds for a penalty list each test, and a malformed record none", () => {
  // The Go package of grounds holds its encoder to the same bytes.
  const record = Buffer.from(`0180a4a7da060570617573650977656e74206461726b0107${"00".repeat(31)}4003ac9801`, "hex");
  assert.deepEqual(decodeGrounds(record), [
    {
      time: 1_800_000_000,
      kind: "pause",
      outcome: "went dark",
      failed: true,
      item: `07${"00".repeat(31)}`,
      asked: 64,
      served: 3,
      millis: 19_500,
    },
  ]);
  assert.deepEqual(decodeGrounds(record.subarray(0, -1)), []);
  assert.equal(groundsKey(258), `690000000000000102${"00".repeat(23)}`);
});
