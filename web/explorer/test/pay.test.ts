import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { type Earning, settle, total } from "../src/pay.js";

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
  assert.deepEqual(first, { epoch: 1, paid: 0, held: 0, refused: 0, unknown: 5 });
});
