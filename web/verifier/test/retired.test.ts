// A mesh whose founders hand over after epoch 3, and keep their keys.

import { bls12_381 } from "@noble/curves/bls12-381.js";
import assert from "node:assert/strict";
import { test } from "node:test";
import { type Charter, decodeCharter } from "../src/charter.js";
import { sum, verifyPossession } from "../src/crypto.js";
import { decodeHead, origin } from "../src/head.js";
import { Refused, Unavailable, Verifier, volatileMemory } from "../src/index.js";
import { concat, encode, fromHex, toHex } from "../src/wire.js";
import { genesis as base, mirror } from "./vectors.js";

const bls = bls12_381.shortSignatures;
const { Point } = bls12_381.G2;
const zeros = (n: number) => new Uint8Array(n);
const sign = (message: Uint8Array, kind: string, secret: bigint) =>
  bls.hash(message, `BLS_${kind}_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_`).multiply(secret).toBytes();

const files: Record<string, Uint8Array | undefined> = {};
type Signed = Charter & { secret: bigint };

/** A charter whose first three seats sign, with the sum of their secrets. A negative one has no proof. */
function charterOf(...secrets: bigint[]): Signed {
  const roster = encode.list([...secrets.entries()], ([id, secret]) => {
    const key = (secret > 0 ? Point.BASE.multiply(secret) : Point.BASE.multiply(-secret).negate()).toBytes();
    const proof = sign(key, "POP", secret > 0 ? secret : 1n);
    return concat([
      encode.uint(id),
      ...["a", "a:1", "http://a"].map((text) => encode.text(text)),
      zeros(64),
      key,
      proof,
    ]);
  });
  const data = concat([
    encode.uint(1),
    zeros(32),
    roster,
    encode.list(Object.values(base.charter.params), (value) => encode.uint(value)),
    zeros(1),
  ]);
  const charter = decodeCharter(data);
  files[`v1/charters/${charter.hash}`] = data;
  return { ...charter, secret: secrets.slice(0, 3).reduce((a, b) => a + b) };
}

const founders = charterOf(1n, 2n, 3n, 4n);
const genesis = { ...base, charter: founders };

/** The heads of six epochs, under `later` from epoch 4; or of seven, under `last` from 6. `plan` tells histories apart. */
function history(later: Signed, plan: number, last?: Signed): Record<string, Uint8Array> {
  const under = (e: number): [Signed, number] => (e < 4 ? [founders, 1] : last && e >= 6 ? [last, 6] : [later, 4]);
  const terms = (e: number) => {
    const [charter, since] = under(e);
    return concat([zeros(33), fromHex(charter.hash), encode.uint(since)]);
  };
  const heads: Record<string, Uint8Array> = {};
  for (let e = 1, prev = origin(genesis).root; e <= (last ? 7 : 6); e++) {
    const [version, mesh, epoch] = [encode.uint(1), fromHex(genesis.id), encode.uint(e)];
    const rest = Uint8Array.of(0, plan, 0, 0);
    const header = concat([version, mesh, epoch, fromHex(prev), zeros(32), terms(e), terms(e + 1), terms(e + 2), rest]);
    const root = fromHex((prev = sum("verdict", header)));
    const signature = sign(fromHex(sum("certificate", mesh, root, epoch)), "SIG", under(e)[0].secret);
    heads["v1/latest"] = heads[`v1/epochs/${e}/head`] = concat([
      header,
      version,
      epoch,
      root,
      Uint8Array.of(1, 7),
      signature,
    ]);
  }
  return heads;
}

/** Returns a call that asks for an epoch, from the true mesh with some heads replaced, once the latest is remembered. */
async function following(truth: Record<string, Uint8Array>) {
  const memory = volatileMemory();
  const verifier = (replace = {}) => new Verifier(genesis, mirror({ ...files, ...truth, ...replace }), memory);
  await verifier().latest();
  return (epoch: number, replace = {}) => verifier(replace).at(epoch);
}

const replaced = history(charterOf(11n, 12n, 13n, 14n), 0);

test("retired auditors cannot rewrite their epochs for a verifier that holds a later verdict", async () => {
  const at = await following(replaced);
  const forged = history(founders, 1);
  for (const epoch of [1, 2, 3]) {
    const path = `v1/epochs/${epoch}/head`;
    assert.equal((await at(epoch)).header.root, decodeHead(replaced[path] ?? assert.fail()).header.root);
    await assert.rejects(at(epoch, { [path]: forged[path] }), Refused);
    await assert.rejects(at(epoch, forged), Refused);
  }
});

test("a forged charter cannot borrow the later roster's keys", async () => {
  const at = await following(replaced);
  const cancelling = charterOf(11n, 12n, -22n, 14n); // the signers' secrets sum to 1
  assert.equal(cancelling.roster[0]?.keys.bls, toHex(Point.BASE.multiply(11n).toBytes()));
  await assert.rejects(at(3, history(cancelling, 1)), Refused);
});

test("only a replaced roster needs the verdicts in between", async () => {
  const gap = { "v1/epochs/2/head": undefined };
  await assert.rejects((await following(replaced))(1, gap), Unavailable);
  assert.equal((await (await following(history(charterOf(1n, 2n, 13n, 14n), 0)))(1, gap)).epoch, 1);
});

test("the list of expired headers bridges a gap, and a forged one does not", async () => {
  const at = await following(replaced);
  const gapIn = (heads: Record<string, Uint8Array>) => {
    const certificateBytes = 84;
    const header = (heads["v1/epochs/2/head"] ?? assert.fail()).subarray(0, -certificateBytes);
    const line = btoa(String.fromCharCode(...header));
    const list = new TextEncoder().encode(`\n${line.slice(0, 41)}\n${line}`);
    return { "v1/epochs/1/head": heads["v1/epochs/1/head"], "v1/epochs/2/head": undefined, "v1/expired": list };
  };
  assert.equal((await at(1, gapIn(replaced))).epoch, 1);
  await assert.rejects(at(1, gapIn(history(founders, 1))), Unavailable);
});

test("a change of charter in a gap hides no earlier verdict", async () => {
  const at = await following(history(charterOf(11n, 12n, 13n, 14n), 0, charterOf(11n, 12n, 13n, 15n)));
  assert.equal((await at(2, { "v1/epochs/6/head": undefined })).epoch, 2);
});

test("the vectors' proofs of possession verify", () => {
  for (const { keys } of base.charter.roster) assert.ok(verifyPossession(keys.bls, keys.possession));
});
