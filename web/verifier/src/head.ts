// Verdict headers and their certificates (protocol.md, "Verdicts" and "Heads").

import { type Charter, quorum } from "./charter.js";
import { type KeyRing, sum } from "./crypto.js";
import { check, Refused } from "./errors.js";
import type { CatalogRef, Genesis } from "./genesis.js";
import { base64 } from "./json.js";
import { type Commitment, readCommitment } from "./merkle.js";
import { checkRising, compare, concat, decode, encode, fromHex, type Hex, type Reader, utf8, VERSION } from "./wire.js";

export const MAX_HEAD = 4608;

export interface Terms {
  catalog: CatalogRef;
  charter: Hex;
  charterSince: number;
}

export interface Header {
  /** The hash of the encoded header, which stands for the whole verdict. */
  root: Hex;
  mesh: Hex;
  epoch: number;
  prev: Hex;
  inputs: Hex;
  terms: Terms;
  next: Terms;
  after: Terms;
  readable: CatalogRef[];
  plan: number;
  unallocated: number;
  sections: ({ name: string } & Commitment)[];
}

/** The sum of several seats' signatures. `signers` has a bit for each seat. */
export interface Aggregate {
  signers: Uint8Array;
  signature: Hex;
}

export interface Head {
  encoded: Uint8Array;
  header: Header;
  certificate: { epoch: number; root: Hex } & Aggregate;
}

export const readCatalogRef = (r: Reader): CatalogRef => ({ seq: r.uint(), root: r.hex() });
const readTerms = (r: Reader): Terms => ({ catalog: readCatalogRef(r), charter: r.hex(), charterSince: r.uint() });

export function readHeader(r: Reader): Header {
  const start = r.offset;
  r.version();
  const header = {
    mesh: r.hex(),
    epoch: r.uint(2 ** 52),
    prev: r.hex(),
    inputs: r.hex(),
    terms: readTerms(r),
    next: readTerms(r),
    after: readTerms(r),
    readable: r.list(3, readCatalogRef),
    plan: r.uint(),
    unallocated: r.uint(),
    sections: r.list(32, () => ({ name: r.text(32), ...readCommitment(r) })),
  };
  checkRising(header.sections, (a, b) => compare(utf8(a.name), utf8(b.name)), "sections");
  check(
    header.sections.every((section) => section.count > 0),
    "a listed section is empty",
  );
  return { ...header, root: sum("verdict", r.since(start)) };
}

/** Decodes a head without checking its certificate. */
export function decodeHead(encoded: Uint8Array): Head {
  check(encoded.length <= MAX_HEAD, "a head is too long");
  return decode(encoded, (r) => {
    const header = readHeader(r);
    r.version();
    return {
      encoded,
      header,
      certificate: { epoch: r.uint(), root: r.hex(), signers: r.bytes(), signature: r.hex(48) },
    };
  });
}

/** Returns the headers in a server's list of expired ones, by their roots. It passes over damaged lines. */
export function decodeExpired(list: Uint8Array): Map<Hex, Header> {
  const headers = new Map<Hex, Header>();
  for (const line of new TextDecoder().decode(list).split("\n")) {
    try {
      const header = decode(base64(line), readHeader);
      headers.set(header.root, header);
    } catch (error) {
      if (!(error instanceof Refused)) throw error;
    }
  }
  return headers;
}

/** The header that stands before the first epoch. */
export function origin({ id, schedule, catalog, charter }: Genesis): Header {
  const ref = concat([encode.uint(catalog.seq), fromHex(catalog.root)]);
  const terms = concat([ref, fromHex(charter.hash), encode.uint(schedule.firstEpoch)]);
  const start = [encode.uint(VERSION), fromHex(id), encode.uint(schedule.firstEpoch - 1)];
  const prevAndInputs = new Uint8Array(64);
  const planUnallocatedAndSections = new Uint8Array(3);
  const readable = encode.list([ref], (bytes) => bytes);
  return decode(
    concat([...start, prevAndInputs, terms, terms, terms, readable, planUnallocatedAndSections]),
    readHeader,
  );
}

/** The seats that a certificate lists as signers. */
export const signingSeats = ({ certificate }: Head): number[] => seatsOf(certificate);

function seatsOf({ signers }: Aggregate): number[] {
  return [...signers].flatMap((byte, i) =>
    [0, 1, 2, 3, 4, 5, 6, 7].filter((bit) => (byte >> bit) & 1).map((bit) => 8 * i + bit),
  );
}

/** Refuses a head unless a quorum of the charter's roster signed it. */
export function checkCertificate(head: Head, charter: Charter, ring: KeyRing): void {
  const { header, certificate } = head;
  check(
    certificate.epoch === header.epoch && certificate.root === header.root,
    "the certificate is for another verdict",
  );
  const digest = sum("certificate", fromHex(header.mesh), fromHex(header.root), encode.uint(header.epoch));
  checkQuorum(digest, certificate, charter, ring);
}

/** Refuses a signature on a digest unless it is that of a quorum of the charter's roster. */
export function checkQuorum(digest: Hex, certificate: Aggregate, { roster }: Charter, ring: KeyRing): void {
  check(certificate.signers.length === Math.ceil(roster.length / 8), "the list of signers does not fit the roster");
  const keys = seatsOf(certificate).map((seat) => {
    const auditor = roster[seat];
    check(auditor, "a signer is not on the roster");
    return auditor.keys.bls;
  });
  check(keys.length >= quorum(roster.length), `${keys.length} of ${roster.length} signers are not a quorum`);
  check(ring.verify(keys, digest, certificate.signature), "the certificate's signature is false");
}
