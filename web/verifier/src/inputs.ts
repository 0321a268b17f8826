// The reports from which a verdict was computed (protocol.md, "Input sets").

import { type Batch, checkSignature, decodeBatch, readSignedHeader, type SignedHeader } from "./batch.js";
import type { Charter } from "./charter.js";
import { sum } from "./crypto.js";
import { check } from "./errors.js";
import { type Header, readCatalogRef } from "./head.js";
import { openMapProof, type ProvedMap, readCommitment, type Row } from "./merkle.js";
import { Pack, type ReadAt } from "./pack.js";
import { decodeID } from "./rows.js";
import { StoredMap } from "./stored.js";
import { concat, decode, encode, Reader, toHex } from "./wire.js";

/** A trusted header, with the charter of its epoch. */
export interface Scope {
  header: Header;
  charter: Charter;
}

/** Two versions of one slot, both signed by their author. */
export type Fork = [SignedHeader, SignedHeader];

/** An input set, or the part of one that a proof shows. */
export interface Inputs {
  batches: ProvedMap;
  forks: ProvedMap;
  /** The unchecked body of a row. Those of forks are numbered after those of batches. */
  body(index: number): Promise<Uint8Array>;
  batchCount: number;
}

function decodeSummary(data: Uint8Array, header: Header) {
  check(sum("inputs", data) === header.inputs, "the input set is not the one that the verdict names");
  return decode(data, (r) => {
    r.version();
    return { epoch: r.uint(), adopt: readCatalogRef(r), batches: readCommitment(r), forks: readCommitment(r) };
  });
}

const batchKey = (author: number, slot: number) => concat([encode.be32(author), Uint8Array.of(slot)]);

function openBatch(body: Uint8Array, row: Row, { header }: Scope): Batch {
  const batch = decodeBatch(body, header.mesh);
  const inPlace = batch.epoch === header.epoch && toHex(batchKey(batch.author, batch.slot)) === toHex(row.key);
  check(inPlace && batch.id === toHex(row.value), "a batch is not the one in the input set");
  return batch;
}

function openFork(body: Uint8Array, row: Row, { header, charter }: Scope): Fork {
  const fork = decode<Fork>(body, (r) => [readSignedHeader(r, header.mesh), readSignedHeader(r, header.mesh)]);
  check(fork[0].slot === fork[1].slot && fork[0].id !== fork[1].id, "a fork proof is not two versions of one slot");
  for (const signed of fork) {
    check(
      signed.epoch === header.epoch && signed.author === decodeID(row.key),
      "a fork proof is of another epoch or auditor",
    );
    checkSignature(signed, charter);
  }
  return fork;
}

/** What an auditor reported for a slot: a batch, a fork, or provably neither. */
export interface Reported {
  batch?: Batch;
  fork?: Fork;
}

export async function lookUp(inputs: Inputs, scope: Scope, author: number, slot: number): Promise<Reported> {
  const [[batchRow], [forkRow]] = await Promise.all([
    inputs.batches.query({ key: batchKey(author, slot) }),
    inputs.forks.query({ key: encode.be32(author) }),
  ]);
  if (batchRow) {
    const batch = openBatch(await inputs.body(batchRow.index), batchRow, scope);
    checkSignature(batch, scope.charter);
    return { batch };
  }
  return forkRow ? { fork: openFork(await inputs.body(inputs.batchCount + forkRow.index), forkRow, scope) } : {};
}

/** Opens the batch proof of an observation. `hasBody` lets the caller refuse a body that nothing called for. */
export function openBatchProof(proof: Uint8Array, header: Header): Inputs & { hasBody: boolean } {
  return decode(proof, (r) => {
    const summary = decodeSummary(r.bytes(), header);
    const batches = openMapProof(r.bytes(), summary.batches);
    const forks = openMapProof(r.bytes(), summary.forks);
    const body = r.bytes();
    return {
      batches,
      forks,
      batchCount: summary.batches.count,
      body: () => Promise.resolve(body),
      hasBody: body.length > 0,
    };
  });
}

/** An input set's file. Only what is asked for is read. */
export class InputFile implements Inputs {
  private constructor(
    private readonly scope: Scope,
    readonly pack: Pack,
    readonly batches: StoredMap,
    readonly forks: StoredMap,
    readonly batchCount: number,
  ) {}

  static async open(file: ReadAt, scope: Scope): Promise<InputFile> {
    const pack = await Pack.open(file, 5);
    const { batches, forks } = decodeSummary(await pack.part(0).read(), scope.header);
    return new InputFile(
      scope,
      pack,
      new StoredMap(pack.part(1), batches),
      new StoredMap(pack.part(2), forks),
      batches.count,
    );
  }

  async body(index: number): Promise<Uint8Array> {
    const bounds = new Reader(await this.pack.part(3).read(8 * index, 16));
    const start = bounds.bigEndian(8);
    return this.pack.part(4).read(start, bounds.bigEndian(8) - start);
  }

  /**
   * Reads every batch and fork. The batches are tied to the root by their IDs. Their signatures, which the root does not
   * cover and which take seconds at full scale, are left to `checkSignature`.
   */
  async all(): Promise<{ batches: Batch[]; forks: Fork[] }> {
    const [batchRows, forkRows, offsets, bodies] = await Promise.all([
      this.batches.all(),
      this.forks.all(),
      this.pack.part(3).read(),
      this.pack.part(4).read(),
    ]);
    const [ends, r] = [new Reader(offsets), new Reader(bodies)];
    const next = () => {
      const size = ends.bigEndian(8) - r.offset;
      check(size >= 0, "an input set's offsets fall");
      return r.fixed(size);
    };
    check(next().length === 0, "an input set's offsets do not start at 0");
    const batches = batchRows.map((row) => openBatch(next(), row, this.scope));
    const forks = forkRows.map((row) => openFork(next(), row, this.scope));
    check(ends.left === 0 && r.left === 0, "an input set has bytes after the end");
    const forkers = new Set(forks.map(([first]) => first.author));
    check(!batches.some((batch) => forkers.has(batch.author)), "an auditor has both a batch and a fork");
    return { batches, forks };
  }
}
