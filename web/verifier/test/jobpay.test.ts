import assert from "node:assert/strict";
import { test } from "node:test";
import type { Header } from "../src/head.js";
import type { Row } from "../src/merkle.js";
import { answerFrom, type Facts } from "../src/question.js";
import { decodeFormerPayee } from "../src/rows.js";
import { bytes } from "./vectors.js";

test("an account has the job pay that is held", async () => {
  const row = { key: bytes("00000000"), value: bytes("01051c01") } as Row;
  const facts: Facts = {
    query: (section) => Promise.resolve(section === "job pay" ? [row] : []),
    listing: () => Promise.resolve(undefined),
    record: () => Promise.resolve(undefined),
    recordPath: () => Promise.resolve({ forks: [] }),
    reports: () => Promise.resolve([]),
  };
  const { account } = await answerFrom(facts, { sections: [{ name: "coverage" }] } as Header, {
    kind: "account",
    id: 0,
  });
  assert.deepEqual(account, { held: 0, copies: 0, jobPay: { share: 5, jobs: 28, forfeits: true } });
});

test("a former payee has its part of the share", () => {
  const row = { key: bytes("000000000000000000000002"), value: bytes("0102616205") } as Row;
  assert.deepEqual(decodeFormerPayee(row), { payee: "ab", share: 5 });
  assert.throws(() => decodeFormerPayee({ ...row, value: bytes("01026162") }));
});
