import assert from "node:assert/strict";
import { test } from "node:test";
import type { Row } from "../src/merkle.js";
import { decodeWrongJob } from "../src/rows.js";
import { encode } from "../src/wire.js";

const zeros = (count: number) => new Array<number>(count).fill(0);

function recordWith(memory: number) {
  const program = [...zeros(8 + 32), ...encode.uint(memory), 9];
  const record = [1, 1, 0, ...program, ...zeros(2 + 32 + 2 + 4 + 16 + 64 + 1 + 64)];
  const value = Uint8Array.from([1, 0, 0, 0, ...encode.bytes(Uint8Array.from(record))]);
  return decodeWrongJob({ key: new Uint8Array(), value } as Row).record;
}

test("a job's features are read apart from its memory limit", () => {
  const plain = recordWith(2 ** 32);
  assert.deepEqual([plain.memoryBytes, plain.features], [2 ** 32, undefined]);
  assert.deepEqual(recordWith(2 ** 40 + 2 ** 32), { ...plain, features: 1 });
});
