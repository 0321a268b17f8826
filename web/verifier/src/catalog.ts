// An item's size and holders, or a typed record, proved under a catalog root (catalog-format.md).

import { sum } from "./crypto.js";
import { at, check } from "./errors.js";
import type { CatalogRef } from "./genesis.js";
import type { ReadAt } from "./pack.js";
import { checkRising, concat, decode, encode, equal, fromHex, type Hex, Reader, toHex, utf8, VERSION } from "./wire.js";

export interface Listing {
  size: number;
  /** `due` is the first epoch in which the copy is audited. */
  holders: { provider: number; due: number }[];
}

/** A record, or a subtree of a tree file, which then has a `ref` and a key that is right in the bits that matter. */
type Entry = { key: Uint8Array; hash: Uint8Array } & ({ value: Uint8Array } | { ref: number });

const MAGIC = utf8("AMPACK\0\x01");
const NODE_GUESS = 2048;

const bit = (key: Uint8Array, i: number) => ((key[i >> 3] ?? 0) >> (7 - (i & 7))) & 1;
const fork = (b: number, left: Uint8Array, right: Uint8Array) =>
  fromHex(sum("catalog/fork", Uint8Array.of(b), left, right));

function readRecord(r: Reader) {
  const key = r.fixed(32);
  const value = r.bytes(2000);
  check(value.length > 0, "a catalog record is empty");
  return { key, value, hash: fromHex(sum("catalog/leaf", key, value)) };
}

function readListing(r: Reader): Listing {
  const size = r.uint(2 ** 46);
  const holders = r.list(64, () => ({ provider: r.uint(2 ** 19 - 1), due: r.uint(2 ** 48) }));
  checkRising(holders, (a, b) => a.provider - b.provider, "holders");
  return { size, holders };
}

/** The catalog has two trees. Typed records are in the first, with the providers. */
type Tree = "records" | "items";

const FIRST_RECORD_KIND = 16;

/** Returns the item's listing, or undefined if it is proved absent. */
export function verifyItem(proof: Uint8Array, root: Hex, id: Hex): Listing | undefined {
  const value = verify(proof, root, "items", fromHex(id));
  return value && decode(value, readListing);
}

/** Returns the value of a typed record, or undefined if it is proved absent. */
export function verifyRecord(proof: Uint8Array, root: Hex, key: Hex): Uint8Array | undefined {
  check(at(fromHex(key), 0, "kind") >= FIRST_RECORD_KIND, `the kinds of record begin at ${FIRST_RECORD_KIND}`);
  return verify(proof, root, "records", fromHex(key));
}

/** Where a key leads in a tree: to its own leaf or another's, past forks on these bits. */
export interface RecordPath {
  leaf?: { key: Uint8Array; value: Uint8Array };
  forks: number[];
}

export const verifyRecordPath = (proof: Uint8Array, root: Hex, key: Hex): RecordPath =>
  verifyPath(proof, root, "records", fromHex(key));

function verify(proof: Uint8Array, root: Hex, tree: Tree, key: Uint8Array): Uint8Array | undefined {
  const { leaf } = verifyPath(proof, root, tree, key);
  return leaf && equal(leaf.key, key) ? leaf.value : undefined;
}

function verifyPath(proof: Uint8Array, root: Hex, tree: Tree, key: Uint8Array): RecordPath {
  const r = new Reader(proof);
  r.version();
  const [digest, otherTree] = [r.fixed(32), r.fixed(32)];
  const leaf = r.left > 0 ? readRecord(r) : undefined;
  const steps = [];
  while (r.left > 0) steps.push({ b: r.byte(), other: r.fixed(32) });
  checkRising(steps, (x, y) => x.b - y.b, "a catalog proof's steps");

  // The sides come from the key that was asked for: reaching another's leaf that way is what proves absence.
  const proved = steps.reduceRight(
    (hash, { b, other }) => (bit(key, b) ? fork(b, other, hash) : fork(b, hash, other)),
    leaf?.hash ?? new Uint8Array(32),
  );
  const trees = tree === "items" ? [otherTree, proved] : [proved, otherTree];
  check(sum("catalog/root", digest, ...trees) === root, "the proof does not match the certified catalog");
  return { leaf, forks: steps.map(({ b }) => b) };
}

/** Reads the head of a version's tree files. Each tree's `top` is the `ref` of its first node, or 0. */
async function openTree(tree: (seq: number) => ReadAt, seq: number) {
  check(equal(await tree(seq)(0, MAGIC.length), MAGIC), "a catalog tree file has an unknown format");
  const head = await readNode(tree(seq), MAGIC.length);
  const [base, digest] = [head.bigEndian(8), head.fixed(32)];
  const readTree = () => ({ top: head.bigEndian(8), hash: head.fixed(32) });
  const [records, items] = [readTree(), readTree()];
  async function node(ref: number, depth: number): Promise<Entry[]> {
    check(depth <= 64, "a catalog tree is too deep");
    return readEntries(await readNode(tree(base + Math.floor(ref / 2 ** 36)), ref % 2 ** 36), depth);
  }
  return { digest, trees: { records, items }, node };
}

/**
 * Returns `count` verified items from tree files, or all if the catalog has no more. They are neighbours by ID, from a
 * place that `seed` chooses. IDs are hashes, so neighbours are a fair sample.
 */
export async function sampleItems(tree: (seq: number) => ReadAt, { seq, root }: CatalogRef, seed: Hex, count: number) {
  const { digest, trees, node } = await openTree(tree, seq);
  const [providers, top] = [trees.records.hash, trees.items.top];
  const mismatch = "the catalog's tree file does not match the certified catalog";
  const items: ({ id: Hex } & Listing)[] = [];
  async function open(entry: Entry, depth: number): Promise<Entry[]> {
    if (!("ref" in entry)) return [];
    const entries = await node(entry.ref, depth);
    check(equal(hashOf(entries), entry.hash), mismatch);
    return entries;
  }
  async function visit(entries: Entry[], depth: number) {
    for (const entry of entries)
      if ("value" in entry) items.push({ id: toHex(entry.key), ...decode(entry.value, readListing) });
    const children = await Promise.all(entries.map((entry) => open(entry, depth + 1)));
    const first = parseInt(seed[depth] ?? "0", 16) % children.length;
    for (const child of [...children.slice(first), ...children.slice(0, first)])
      if (items.length <= count) await visit(child, depth + 1);
  }
  const entries = top > 0 ? await node(top, 0) : [];
  check(sum("catalog/root", digest, providers, top > 0 ? hashOf(entries) : new Uint8Array(32)) === root, mismatch);
  await visit(entries, 0);
  return { items: items.slice(0, count), whole: items.length <= count };
}

/** Builds the proof of an item or a record from a mirror's tree files. Nothing is checked until it is verified. */
export async function prove(
  files: (seq: number) => ReadAt,
  { seq }: CatalogRef,
  tree: Tree,
  id: Hex,
): Promise<Uint8Array> {
  const key = fromHex(id);
  const { digest, trees, node } = await openTree(files, seq);
  const { top } = trees[tree];
  const start = [encode.uint(VERSION), digest, trees[tree === "items" ? "records" : "items"].hash];

  const steps = [];
  for (let ref = top, depth = 0; ref > 0; depth++) {
    let entries = await node(ref, depth);
    while (entries.length > 1) {
      const { b, sides } = split(entries);
      steps.push(Uint8Array.of(b), hashOf(bit(key, b) ? sides[0] : sides[1]));
      entries = bit(key, b) ? sides[1] : sides[0];
    }
    const entry = at(entries, 0, "catalog entry");
    if ("value" in entry) return concat([...start, entry.key, encode.bytes(entry.value), ...steps]);
    ref = entry.ref;
  }
  return concat(start);
}

/** The node's checksum is not read: the proof's hashes catch any damage. */
async function readNode(file: ReadAt, offset: number): Promise<Reader> {
  const r = new Reader(await file(offset, NODE_GUESS));
  const size = r.bigEndian(2);
  return new Reader(size <= r.left ? r.fixed(size) : await file(offset + 2, size));
}

function readEntries(r: Reader, depth: number): Entry[] {
  const entries: Entry[] = [];
  if (r.oneOf(["bucket", "inner"], "kind of catalog node") === "bucket") {
    while (r.left > 0) entries.push(readRecord(r));
    check(entries.length <= 32, "a catalog bucket is too full");
    return entries;
  }
  const mask = r.bigEndian(2);
  for (let nibble = 0; nibble < 16; nibble++) {
    const key = new Uint8Array(32);
    key[depth >> 1] = depth % 2 ? nibble : nibble << 4;
    if ((mask >> nibble) & 1) entries.push({ key, ref: r.bigEndian(6), hash: r.fixed(32) });
  }
  return entries;
}

/** Divides entries by the first bit on which their keys differ. */
function split(entries: Entry[]): { b: number; sides: [Entry[], Entry[]] } {
  check(new Set(entries.map((entry) => toHex(entry.key))).size > 1, "a catalog node repeats a key");
  for (let b = 0; ; b++) {
    const ones = entries.filter((entry) => bit(entry.key, b));
    if (ones.length % entries.length > 0) return { b, sides: [entries.filter((entry) => !bit(entry.key, b)), ones] };
  }
}

function hashOf(entries: Entry[]): Uint8Array {
  if (entries.length === 1) return at(entries, 0, "catalog entry").hash;
  const { b, sides } = split(entries);
  return fork(b, hashOf(sides[0]), hashOf(sides[1]));
}
