// The list of suspended providers that a quorum signs between verdicts (bulletins.md, "Format").

import { sum } from "./crypto.js";
import { check } from "./errors.js";
import type { Aggregate, Header } from "./head.js";
import { EMPTY, parents, readCommitment, readRow } from "./merkle.js";
import { concat, decode, encode, fromHex, type Hex, toHex } from "./wire.js";

const MAX_ENTRIES = 2 ** 20;
export const MAX_BULLETIN = 1024 + 6 * MAX_ENTRIES;
const MAX_AGE_MS = 5 * 60_000;

const REASONS = [undefined, "down", "flaky", "answering"] as const;

/** `down` and `flaky` suspend a provider. `answering` is for one that the verdict failed, and that answers again. */
export type Reason = NonNullable<(typeof REASONS)[number]>;

export interface Bulletin {
  /** Of the verdict that it builds on. */
  epoch: number;
  /** Its Unix time. */
  millis: number;
  /** By provider ID, in rising order. */
  entries: Map<number, Reason>;
}

/** Whether a bulletin is too old to route by, or dated too far ahead. */
export const isStale = ({ millis }: Bulletin, now = Date.now()): boolean => Math.abs(now - millis) > MAX_AGE_MS;

/** Text that sorts bulletins, oldest first. */
export const serialOf = ({ epoch, millis }: Bulletin): string =>
  [epoch, millis].map((n) => String(n).padStart(16, "0")).join("-");

interface Signed {
  bulletin: Bulletin;
  charter: Hex;
  digest: Hex;
  aggregate: Aggregate;
}

/** Decodes a bulletin and checks its list against its header, but not its signature. */
export function decodeBulletin(encoded: Uint8Array, mesh: Hex): Signed {
  return decode(encoded, (r) => {
    r.version();
    const [epoch, millis, charter, list] = [r.uint(2 ** 52), r.uint(), r.hex(), readCommitment(r)];
    const digest = sum("bulletin", fromHex(mesh), r.since(0));
    const aggregate = { signers: r.bytes(), signature: r.hex(48) };
    let provider = -1;
    const entries = r.list(MAX_ENTRIES, (): [number, Reason] => {
      provider += 1 + r.uint32();
      const reason = REASONS[r.uint()];
      check(reason && provider < 2 ** 32, "a bulletin's entry is out of range");
      return [provider, reason];
    });
    check(entries.length === list.count && rootOf(entries) === list.root, "a bulletin's list is not the signed one");
    return { bulletin: { epoch, millis, entries: new Map(entries) }, charter, digest, aggregate };
  });
}

function rootOf(entries: [number, Reason][]): Hex {
  let level = entries.map(([provider, reason]) => {
    const row = concat([encode.uint(4), encode.be32(provider), encode.uint(1), encode.uint(REASONS.indexOf(reason))]);
    return decode(row, (r) => readRow(r, 0)).leaf;
  });
  while (level.length > 1) level = parents(level);
  return level[0] ? toHex(level[0]) : EMPTY.root;
}

/** The charter whose roster must have signed a bulletin, by a trusted verdict. */
export function charterOf({ epoch }: Bulletin, trusted: Header): Hex {
  check(epoch <= trusted.epoch + 1, `the bulletin builds on epoch ${epoch}, which is not verified yet`);
  return (epoch < trusted.epoch ? trusted.terms : epoch === trusted.epoch ? trusted.next : trusted.after).charter;
}
