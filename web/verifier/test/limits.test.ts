// The edits of a genesis in testdata/geneses.json, which the Go implementation also runs.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { parseGenesis, Refused } from "../src/index.js";

const read = (name: string) => readFileSync(new URL(`../../../testdata/${name}`, import.meta.url), "utf8");
const cases = JSON.parse(read("geneses.json")) as { name: string; valid: boolean; edits: [string, string][] }[];

for (const { name, valid, edits } of cases) {
  test(`a genesis with ${name} is ${valid ? "taken" : "refused"}`, () => {
    let text = read("vectors/site/v1/genesis.json");
    for (const [pattern, replacement] of edits) {
      assert.match(text, new RegExp(pattern));
      text = text.replace(new RegExp(pattern, "g"), replacement);
    }
    JSON.parse(text); // or it would be refused for the wrong reason
    if (valid) parseGenesis(text);
    else assert.throws(() => parseGenesis(text), Refused);
  });
}
