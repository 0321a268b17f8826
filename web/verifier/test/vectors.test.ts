// Every case in testdata/vectors, which the Go implementation also runs.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { decodeBatch } from "../src/batch.js";
import { KeyRing, sum, verifyEd25519 } from "../src/crypto.js";
import { Follower } from "../src/follow.js";
import { decodeHead, origin } from "../src/head.js";
import {
  type Answer,
  type Auditor,
  parseQuestion,
  Refused,
  verifyEvidence,
  verifyInputs,
  verifyProof,
  verifyTable,
} from "../src/index.js";
import { inMemory, Part } from "../src/pack.js";
import { readSet, Series } from "../src/results.js";
import { StoredMap } from "../src/stored.js";
import { decode, encode, toHex } from "../src/wire.js";
import { bytes, flip, genesis, load, mirror, siteFile, spelled, verifierOf } from "./vectors.js";

interface Case {
  name?: string;
  valid: boolean;
}

/** `attempt` must be refused for an invalid case. For a valid one, `expect` gets its result. */
function run<C extends Case, R>(
  title: string,
  cases: C[],
  attempt: (c: C) => R | Promise<R>,
  expect?: (result: R, c: C) => void,
) {
  describe(title, () => {
    assert.ok(cases.some((c) => c.valid) && cases.some((c) => !c.valid));
    for (const [i, c] of cases.entries()) {
      test(c.name ?? String(i), async () => {
        if (!c.valid) return assert.rejects(async () => attempt(c), Refused);
        const result = await attempt(c);
        expect?.(result, c);
      });
    }
  });
}

const primitives = load("primitives") as {
  genesis_id: string;
  charter_hash: string;
  numbers: (Case & { bytes: string; value: string })[];
  sums: { domain: string; data: string; sum: string }[];
  keys: { public: Auditor["keys"]; digest: string; signature: string; bls_signature: string }[];
  sets: (Case & { bytes: string; limit: number; positions: number[] })[];
  series: (Case & { batches: string[]; codes: number[] })[];
  maps: { rows: string[][]; count: number; root: string; stored: string }[];
};

const verifier = verifierOf(mirror());
const { epoch: last } = await verifier.latest();
const verdicts = await Promise.all(Array.from({ length: last }, (_, i) => verifier.at(i + 1)));
const scope = (epoch: number) => verdicts[epoch - 1] ?? assert.fail(`no epoch ${epoch}`);

test("the mesh ID and the charter's hash", () => {
  assert.equal(genesis.id, primitives.genesis_id);
  assert.equal(genesis.charter.hash, primitives.charter_hash);
});

test("sums", () => {
  for (const c of primitives.sums) assert.equal(sum(c.domain, bytes(c.data)), c.sum);
});

test("signatures", () => {
  const other = sum("another digest");
  for (const c of primitives.keys) {
    assert.ok(verifyEd25519(c.public.sign, c.digest, c.signature));
    assert.ok(!verifyEd25519(c.public.sign, other, c.signature));
    assert.ok(new KeyRing().verify([c.public.bls], c.digest, c.bls_signature));
    assert.ok(!new KeyRing().verify([c.public.bls], other, c.bls_signature));
  }
});

test("maps, read whole and searched", async () => {
  for (const c of primitives.maps) {
    const file = bytes(c.stored);
    const map = new StoredMap(new Part(inMemory(file), 0, file.length), c);
    const rows = await map.all();
    assert.deepEqual(
      rows.map((row) => [toHex(row.key), toHex(row.value)]),
      c.rows,
    );
    for (let byte = 0; byte < 256; byte++) {
      const key = Uint8Array.of(byte);
      assert.deepEqual(
        await map.query({ key }),
        rows.filter((row) => toHex(row.key) === toHex(key)),
      );
      assert.deepEqual(
        await map.query({ key, prefix: true }),
        rows.filter((row) => row.key[0] === byte),
      );
    }
    assert.deepEqual(await map.query({ key: new Uint8Array(), prefix: true }), rows);
  }
});

run(
  "numbers",
  primitives.numbers,
  (c) => decode(bytes(c.bytes), (r) => r.bigint()),
  (value, c) => {
    assert.equal(value, BigInt(c.value));
    if (value <= Number.MAX_SAFE_INTEGER) assert.equal(toHex(encode.uint(Number(value))), c.bytes);
  },
);

run(
  "sets",
  primitives.sets,
  (c) => decode(bytes(c.bytes), (r) => readSet(r, c.limit)),
  (positions, c) => assert.deepEqual(positions, c.positions),
);

run(
  "series",
  primitives.series,
  (c) => {
    const series = new Series();
    return c.batches.map((batch) => series.read(decodeBatch(bytes(batch), genesis.id), 0, 1000)).at(-1) ?? [];
  },
  (results, c) => {
    const codes = results.map(({ passes, end }) => 4 * passes + { "not asked": 0, "no answer": 2, "bad data": 3 }[end]);
    assert.deepEqual(
      codes,
      Array.from(results, (_, run) => c.codes[run] ?? 0),
    );
  },
);

run(
  "heads",
  load("heads") as (Case & {
    trusted: number;
    head: string;
    replace?: Record<string, string>;
    header: object;
    root: string;
  })[],
  async (c) => {
    const site = mirror(Object.fromEntries(Object.entries(c.replace ?? {}).map(([path, hex]) => [path, bytes(hex)])));
    const head = decodeHead(bytes(c.head));
    await new Follower(genesis, site).follow(c.trusted ? scope(c.trusted).header : origin(genesis), head);
    return head.header;
  },
  (header, c) => assert.deepEqual(spelled(header), { ...c.header, root: c.root }),
);

const proofs = load("proofs") as (Case & { epoch: number; question: string; proof: string; answer: object })[];

/** The first vectors have only the earlier name of `disputed`. */
function withDisputed(answer: object): unknown {
  return JSON.parse(JSON.stringify(answer), (_, value: unknown) =>
    typeof value === "object" && value && "contested" in value ? { disputed: value.contested, ...value } : value,
  );
}

function assertAnswer({ report, ...answer }: Answer, c: (typeof proofs)[number]) {
  const totals = answer.totals && { ...answer.totals, standings: Object.values(answer.totals.standings) };
  const flat = report && { ...report, fork: undefined, forked: report.fork !== undefined };
  assert.deepEqual(spelled({ question: c.question, ...answer, totals, report: flat }), withDisputed(c.answer));
}

run("proofs", proofs, (c) => verifyProof(bytes(c.proof), scope(c.epoch), parseQuestion(c.question)), assertAnswer);

for (const ranges of [true, false]) {
  test(`a static mirror ${ranges ? "with" : "without"} ranges gives the same answers as the proofs`, async () => {
    const source = verifierOf(mirror({}, { ranges }));
    for (const c of proofs.filter(({ valid }) => valid))
      assertAnswer(await (await source.at(c.epoch)).ask(parseQuestion(c.question)), c);
  });
}

test("no damaged or shortened proof proves anything else", async () => {
  for (const c of proofs.filter(({ valid }) => valid)) {
    const proof = bytes(c.proof);
    const attempt = (damaged: Uint8Array) => verifyProof(damaged, scope(c.epoch), parseQuestion(c.question));
    const step = /^(layout|location|stripe)=/.test(c.question) ? 97 : 7; // those are long, and slow to check
    for (let i = 0; i < proof.length; i += i < 64 ? 1 : step) {
      await assert.rejects(attempt(flip(proof, i)), Refused, `${c.question}, byte ${i}`);
      await assert.rejects(attempt(proof.subarray(0, i)), Refused);
    }
  }
});

run("files", load("files") as (Case & { epoch: number; file: string; flip?: number })[], (c) => {
  const file = flip(siteFile(c.file), c.flip ?? -1);
  return c.file.endsWith("table") ? verifyTable(file, scope(c.epoch).header) : verifyInputs(file, scope(c.epoch));
});

run(
  "evidence",
  load("evidence") as (Case & { evidence: { proofs: unknown[] } })[],
  (c) => verifyEvidence(JSON.stringify(c.evidence), genesis),
  ({ answers }, c) => assert.equal(answers.length, c.evidence.proofs.length),
);
