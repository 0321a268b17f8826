import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { type Earning, settle, sumOver, total } from "../src/pay.js";

const cases = JSON.parse(readFileSync(new URL("../../../testdata/pay.json", import.meta.url), "utf8")) as {
  paid: number;
  epochs: Partial<Earning>[];
}[];

const NOTHING: Earning = {
  standing: "passing",
  unverified: false,
  disputed: false,
  runs: 1,
  share: 0,
  passingBytes: 0n,
  held: 0,
};

test("held pay is settled as the rewards command settles it", () => {
  let exact = 0;
  for (const { paid, epochs } of cases) {
    const pays = settle(epochs.map((row, epoch) => ({ epoch, value: { ...NOTHING, ...row } })));
    const [least, unknown] = [total(pays, "paid"), total(pays, "unknown")];
    assert.ok(least <= paid && paid <= least + unknown, `${least} is paid of ${JSON.stringify(epochs)}, not ${paid}`);
    if (epochs.every(({ runs }) => runs !== 0)) {
      assert.equal(unknown, 0);
      exact++;
    }
  }
  assert.ok(exact > 20);
});

test("a verdict after a gap settles nothing from before it", () => {
  const [first] = settle([
    { epoch: 1, value: { ...NOTHING, unverified: true, held: 5 } },
    { epoch: 3, value: NOTHING },
  ]);
  assert.deepEqual(first, {
    epoch: 1,
    seen: 0,
    storage: 0,
    unseen: 0,
    unseenWithheld: 0,
    withheld: 0,
    paid: 0,
    held: 0,
    refused: 0,
    unknown: 5,
  });
});

const EARNED = { served: 0, jobShare: 0, deducted: 0, failedBytes: 0n };

/** An epoch of a provider that has an eighth of the bytes, unless `row` says otherwise. */
const epochOf = (epoch: number, budget: number, row: Partial<Earning>) => ({
  epoch,
  value: {
    ...NOTHING,
    passingBytes: 1n,
    earned: EARNED,
    seen: { slots: 0, budget, unseen: 800 - budget, bytes: 8n },
    ...row,
  },
});

test("unseen slots are spread by what was earned for storage, and held job pay needs no verified row", () => {
  const pays = settle([
    epochOf(1, 800, { share: 130, earned: { ...EARNED, jobShare: 30 } }),
    epochOf(2, 0, { unverified: true, jobPay: { share: 7, jobs: 1, forfeits: false } }),
    epochOf(3, 800, { standing: "failed-rate", passingBytes: 0n, earned: { ...EARNED, failedBytes: 1n } }),
  ]);
  assert.equal(sumOver({ from: 1, to: 3 }, pays).paid, 130 + 7 + 50);
  assert.equal(sumOver({ from: 2, to: 2 }, pays).paid, 7);
});

test("a leaver is paid for the unseen epoch in which it held its bytes, and for no later one", () => {
  const gone = { standing: "retired", passingBytes: 0n } as const;
  const pays = settle([
    epochOf(1, 800, { share: 100 }),
    epochOf(2, 0, {}),
    epochOf(3, 800, gone),
    epochOf(4, 0, gone),
    epochOf(5, 800, gone),
  ]);
  assert.equal(sumOver({ from: 1, to: 5 }, pays).paid, 200);
});

test("the newest row decides what a conviction withholds, also of earlier epochs", () => {
  const inspection = {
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
  } as const;
  const history = [epochOf(1, 800, { share: 100 }), epochOf(2, 0, {}), epochOf(3, 800, { inspection })];
  const sums = (to: number, newest: Partial<Earning>) => {
    const { paid, withheld } = sumOver({ from: 1, to }, settle(history.slice(0, to), newest));
    return [paid, withheld];
  };
  assert.deepEqual(sums(2, { inspection }), [100, 100]);
  assert.deepEqual(sums(3, { inspection }), [100, 200]);
  assert.deepEqual(sums(3, {}), [300, 0]);
});
