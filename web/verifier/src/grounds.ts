// The catalog's record of the tests that led to a provider's penalty (catalog-format.md).

import { check, Refused } from "./errors.js";
import { concat, decode, encode, type Hex, type Reader, toHex } from "./wire.js";

const KIND = 105;
const MOST_TESTS = 20;
const MAX_NUMBER = 2 ** 35 - 1;
const MAX_TIME = 253_402_300_799;

export type InspectionTest = ReturnType<typeof readTest>;

export const groundsKey = (provider: number): Hex =>
  toHex(concat([Uint8Array.of(KIND), new Uint8Array(4), encode.be32(provider), new Uint8Array(23)]));

function readName(r: Reader): string {
  const name = r.text(16);
  check(/^[a-z ]*$/.test(name), "a test's name is not lower-case words");
  return name;
}

/** `time` is in Unix seconds. `asked` and `served` count KiB in a pause, blocks in a hash, and bytes in a download. */
function readTest(r: Reader) {
  return {
    time: r.uint(MAX_TIME),
    kind: readName(r),
    outcome: readName(r),
    failed: r.bool(),
    item: r.hex(),
    asked: r.uint(MAX_NUMBER),
    served: r.uint(MAX_NUMBER),
    millis: r.uint(MAX_NUMBER),
  };
}

/** Returns a record's tests, oldest first. A working key can write anything there, so a malformed record lists none. */
export function decodeGrounds(value: Uint8Array): InspectionTest[] {
  try {
    return decode(value, (r) => r.list(MOST_TESTS, readTest));
  } catch (error) {
    if (error instanceof Refused) return [];
    throw error;
  }
}
