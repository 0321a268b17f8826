// Stripes and the layouts of items, as the catalog's typed records give them (stripe-format.md).

import type { RecordPath } from "./catalog.js";
import { sum } from "./crypto.js";
import { Refused } from "./errors.js";
import { concat, decode, encode, equal, fromHex, type Hex, type Reader, toHex } from "./wire.js";

/** A range of a stripe's payload. */
export interface Extent {
  stripe: Hex;
  offset: number;
  length: number;
}

/** Any `k` of the stripe's `n` shards give all of it. The data shards come first. */
export interface ListedStripe {
  id: Hex;
  k: number;
  n: number;
  length: number;
  contents: Hex;
  shardSize: number;
  shards: Hex[];
}

/** Returns what the proof of a record's key shows. Calls must be made one at a time, since a server's proofs come in order. */
export type ProveRecord = (key: Hex) => Promise<RecordPath>;

const [STRIPE_KIND, LAYOUT_KIND] = [40, 41];
const [CELL, HEADER, TRAILER_SIZES, GROUP] = [2 ** 16, 2 ** 14, 2 ** 14, 2 ** 14];
const [MAX_ROWS, MAX_SHARDS, SHARDS_IN_PART] = [4096, 256, 60];
const [ID_BYTES, ITEM_BYTES, NAME_BYTES] = [30, 21, 29];

const hasPrefix = (key: Uint8Array, prefix: Uint8Array) => equal(key.subarray(0, prefix.length), prefix);
const padded = (prefix: Uint8Array) => concat([prefix, new Uint8Array(32 - prefix.length)]);

/** Returns the records whose keys have a prefix, in order. None can be left out: the other side of each fork is asked for. */
async function recordsWith(prove: ProveRecord, prefix: Uint8Array) {
  const found: { key: Uint8Array; value: Uint8Array }[] = [];
  async function walk(first: Uint8Array, bits: number) {
    const { leaf, forks } = await prove(toHex(first));
    if (!leaf || !hasPrefix(leaf.key, prefix)) return;
    found.push(leaf);
    for (const b of forks.filter((fork) => fork >= bits).reverse()) {
      const mask = 0x80 >> (b & 7);
      const last = ((leaf.key[b >> 3] ?? 0) & ~(mask - 1)) | mask;
      await walk(padded(concat([leaf.key.subarray(0, b >> 3), Uint8Array.of(last)])), b + 1);
    }
  }
  await walk(padded(prefix), 8 * prefix.length);
  return found;
}

/** A working key can write anything in a record, so a malformed one lists nothing. */
function tryDecode<T>(data: Uint8Array, read: (r: Reader) => T): T | undefined {
  try {
    return decode(data, read);
  } catch (error) {
    if (error instanceof Refused) return undefined;
    throw error;
  }
}

/** The length of an item's bytes and its tree file. */
function storedSize(size: number): number {
  let hashes = 0;
  for (let n = Math.ceil(size / GROUP); n > 1; n = Math.ceil(n / 64)) hashes += n;
  return size + (hashes > 0 ? 16 + 32 * hashes : 0);
}

/** Returns an item's layouts. Any key that may store can list one, so only a read shows that it is true. */
export async function layoutsOf(prove: ProveRecord, item: Hex, size: number): Promise<Extent[][]> {
  const prefix = concat([Uint8Array.of(LAYOUT_KIND), fromHex(item).subarray(0, ITEM_BYTES)]);
  const layouts: Extent[][] = [];
  let joined = { name: "", extents: [] as Extent[], encoded: [] as Uint8Array[], length: 0 };
  for (const { key, value } of await recordsWith(prove, prefix)) {
    const name = toHex(key.subarray(1 + ITEM_BYTES, 1 + NAME_BYTES));
    if (name !== joined.name) joined = { name, extents: [], encoded: [], length: 0 };
    const most = MAX_SHARDS * MAX_ROWS * CELL;
    const extent = tryDecode(value, (r) => ({ stripe: r.hex(ID_BYTES), offset: r.uint(most), length: r.uint(most) }));
    if (!extent?.length) continue;
    joined.extents.push(extent);
    joined.encoded.push(value);
    joined.length += extent.length;
    if (joined.length === storedSize(size) && sum("stripe/layout", fromHex(item), ...joined.encoded).startsWith(name))
      layouts.push([...joined.extents]);
  }
  return layouts;
}

/** Returns a stripe, or undefined if the catalog does not list it. */
export async function stripeOf(prove: ProveRecord, id: Hex): Promise<ListedStripe | undefined> {
  const parts: Uint8Array[] = [];
  let found: ListedStripe | undefined;
  for (const { value } of await recordsWith(prove, concat([Uint8Array.of(STRIPE_KIND), fromHex(id, ID_BYTES)]))) {
    parts.push(value);
    const stripe = decodeStripe(parts);
    if (stripe?.id === id) found = stripe;
  }
  return found;
}

function decodeStripe(parts: Uint8Array[]): ListedStripe | undefined {
  const whole = concat(parts);
  const s = tryDecode(whole, (r) => {
    r.version();
    const [k, n] = [r.uint(MAX_SHARDS), r.uint(MAX_SHARDS)];
    const [length, contents] = [r.uint(k * MAX_ROWS * CELL), r.hex()];
    return { k, n, length, contents, shards: Array.from({ length: n }, () => r.hex()) };
  });
  if (!s || s.k < 1 || s.n <= s.k || s.length === 0) return undefined;
  const shardsIn = (part: number) => Math.min(s.n - part * SHARDS_IN_PART, SHARDS_IN_PART);
  const cutRightly = parts.every((part, i) => i === 0 || part.length === 32 * shardsIn(i));
  if (!cutRightly || parts.length !== Math.ceil(s.n / SHARDS_IN_PART)) return undefined;
  const trailer = parseInt(s.contents.slice(0, 4), 16) % TRAILER_SIZES;
  const shardSize = HEADER + Math.ceil(s.length / (s.k * CELL)) * CELL + trailer;
  return { id: (toHex(encode.be32(shardSize)) + sum("stripe", whole)).slice(0, 2 * ID_BYTES), shardSize, ...s };
}

/** Whether the catalog has a record of any stripe. */
export async function listsStripes(prove: ProveRecord): Promise<boolean> {
  return (await prove(toHex(padded(Uint8Array.of(STRIPE_KIND))))).leaf?.key[0] === STRIPE_KIND;
}

/** Whether any stripe can have shards of a size. */
export function mayBeShardSize(size: number): boolean {
  const rows = Math.floor((size - HEADER) / CELL);
  return rows >= 1 && rows <= MAX_ROWS && (size - HEADER) % CELL < TRAILER_SIZES;
}
