import assert from "node:assert/strict";
import { test } from "node:test";
import type { Inspection } from "../../verifier/src/rows.js";
import { type Earning, settle, total } from "../src/pay.js";

const PAID: Earning = {
  standing: "passing",
  unverified: false,
  disputed: false,
  runs: 1,
  share: 100,
  held: 0,
  passingBytes: 0n,
  earned: { served: 0, jobShare: 0, deducted: 0, failedBytes: 0n },
};
const inspection: Inspection = {
  failed: "keeping",
  lastPassed: 1,
  forfeit: 100,
  limitedSince: 0,
  cutPercent: 0,
  cut: 0,
  auditStanding: "passing",
  auditDisputed: false,
  auditUnverified: false,
  auditPassingBytes: 1n,
};
const CONVICTED: Earning = { ...PAID, standing: "failed-inspection", share: 0, inspection };

const paid = (...rows: Earning[]) => total(settle(rows.map((value, i) => ({ epoch: i + 1, value }))), "paid");

test("a conviction withholds the pay since the last pass, and a pardon repays it", () => {
  assert.equal(paid(PAID, PAID, CONVICTED), 100);
  assert.equal(paid(PAID, PAID, CONVICTED, PAID), 400);
});
