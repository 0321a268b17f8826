import assert from "node:assert/strict";
import { test } from "node:test";
import type { ProviderRow } from "../../verifier/src/rows.js";
import { toColumns } from "../src/columns.js";

test("the list says which standings are disputed or unverified", () => {
  const rows = [
    { standing: "passing", runs: 1 },
    { standing: "failed-rate", runs: 1, disputed: true },
    { standing: "passing", runs: 1, unverified: true },
    { standing: "unproven", runs: 0, unverified: true },
  ].map((row, id) => ({ id, name: `p${id}`, ...row }) as unknown as ProviderRow);
  assert.deepEqual(toColumns(rows).doubts, [undefined, "disputed", "unverified", undefined]);
});
