import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { type Earning, settle, sumOver, total } from "../src/pay.js";

const cases = JSON.parse(readFileSync(new URL("../../../testdata/pay.json", import.meta.url), "utf8")) as {
  paid: number;
  epochs: Partial<Earning>[];
}[];

const NOTHING: Earning = { standing: "passing", unverified: false, disputed: false, runs: 1, share: 0, held: 0 };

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
  assert.deepEqual(first, { epoch: 1, storage: 0, paid: 0, held: 0, refused: 0, unknown: 5 });
});

test("unseen slots are spread by what was earned for storage, and held job pay needs no verified row", () => {
  const earned = { served: 0, jobShare: 0, deducted: 0 };
  const pays = settle([
    { epoch: 1, value: { ...NOTHING, share: 130, earned: { ...earned, jobShare: 30 } } },
    { epoch: 2, value: { ...NOTHING, unverified: true, earned, jobPay: { share: 7, jobs: 1, forfeits: false } } },
    { epoch: 3, value: { ...NOTHING, standing: "failed-rate", earned } },
  ]);
  const seen = [800, 0, 800].map((budget, i) => ({ epoch: i + 1, slots: 0, budget, unseen: 800 - budget }));
  assert.equal(sumOver({ from: 1, to: 3 }, pays, seen).paid, 130 + 7 + 50);
  assert.equal(sumOver({ from: 2, to: 2 }, pays, seen).paid, 7);
});
