// One auditor's report for one slot (protocol.md, "Batches"). Only batches under a certified root are read, so the
// seed's proof and the evidence, which a quorum has checked, are skipped.

import type { Charter } from "./charter.js";
import { sum, verifyEd25519 } from "./crypto.js";
import { check } from "./errors.js";
import { fromHex, type Hex, Reader } from "./wire.js";

export interface SignedHeader {
  id: Hex;
  epoch: number;
  slot: number;
  author: number;
  catalog: number;
  bodyHash: Hex;
  signature: Hex;
}

export interface Batch extends SignedHeader {
  body: Uint8Array;
}

export function readSignedHeader(r: Reader, mesh: Hex): SignedHeader {
  const start = r.offset;
  r.version(5); // the versions differ only in what follows the results, and in what a position stands for
  const fields = { epoch: r.uint(), slot: r.uint(), author: r.uint32(), catalog: r.uint() };
  r.fixed(80); // the seed's proof
  return { ...fields, bodyHash: r.hex(), id: sum("batch", fromHex(mesh), r.since(start)), signature: r.hex(64) };
}

export function checkSignature(header: SignedHeader, { roster }: Charter): void {
  const author = roster.find((auditor) => auditor.id === header.author);
  check(author, "a batch's author is not on the roster");
  check(verifyEd25519(author.keys.sign, header.id, header.signature), "a batch's signature is false");
}

/** Splits a batch and checks its body's hash, but not its signature. */
export function decodeBatch(data: Uint8Array, mesh: Hex): Batch {
  const r = new Reader(data);
  const batch = { ...readSignedHeader(r, mesh), body: r.rest() };
  check(sum("batch body", batch.body) === batch.bodyHash, "a batch's body is not the one that was signed");
  return batch;
}
