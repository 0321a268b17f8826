import assert from "node:assert/strict";
import { test } from "node:test";
import { Recent } from "../src/recent.js";

test("a held verdict outlasts any number of newer ones", () => {
  const recent = new Recent<number>(96);
  recent.hold("1");
  for (let epoch = 1; epoch <= 500; epoch++) recent.keep(String(epoch), epoch);
  assert.deepEqual(
    ["1", "2", "500"].map((key) => recent.get(key)),
    [1, undefined, 500],
  );
});
