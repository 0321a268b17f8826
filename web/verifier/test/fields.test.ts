import assert from "node:assert/strict";
import { test } from "node:test";
import { encodeFields, numberField, readFields } from "../src/fields.js";
import { decode } from "../src/wire.js";

const read = (...bytes: number[]) => decode(Uint8Array.from(bytes), (r) => readFields(r, "thing", [5]));

test("an unknown optional field is kept, and an unknown required one asks for an upgrade", () => {
  const bytes = [2, 4, 1, 1, 11, 2, 0xac, 2];
  assert.deepEqual([...encodeFields(read(...bytes).reverse())], bytes);
  assert.equal(numberField(read(...bytes), 5), 300);
  assert.throws(() => read(1, 19, 1, 1), /required field 9; upgrade this verifier/);
});

test("fields have one encoding", () => {
  assert.throws(() => read(2, 11, 1, 1, 4, 1, 1), /rising order/);
  assert.throws(() => read(2, 10, 1, 1, 11, 1, 1), /rising order/);
  assert.throws(() => numberField(read(1, 11, 1, 0), 5), /left out/);
});
