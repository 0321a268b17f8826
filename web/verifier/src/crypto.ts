// Hashes and signatures (protocol.md, "Hashes and keys").

import { bls12_381 } from "@noble/curves/bls12-381.js";
import { ed25519 } from "@noble/curves/ed25519.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { check } from "./errors.js";
import { fromHex, type Hex, toHex, utf8 } from "./wire.js";

const SUITE = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const POSSESSION_SUITE = "BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const G2 = bls12_381.G2.Point;
const { Fp, Fp2 } = bls12_381.fields;

type Point = typeof G2.BASE;

/** SHA-256 of the parts, under a domain. */
export function sum(domain: string, ...parts: Uint8Array[]): Hex {
  const hash = sha256.create().update(utf8(`auditmesh/${domain}\0`));
  for (const part of parts) hash.update(part);
  return toHex(hash.digest());
}

export function verifyEd25519(key: Hex, digest: Hex, signature: Hex): boolean {
  return ed25519.verify(fromHex(signature, 64), fromHex(digest), fromHex(key), { zip215: true });
}

/** Whether a BLS key is valid, and its owner holds the secret. */
export function verifyPossession(key: Hex, proof: Hex): boolean {
  const bls = bls12_381.shortSignatures;
  try {
    const point = G2.fromHex(key);
    return (
      !point.is0() &&
      bls.verify(bls.Signature.fromBytes(fromHex(proof, 48)), bls.hash(fromHex(key, 96), POSSESSION_SUITE), point)
    );
  } catch {
    return false; // the library throws on bytes that are not a point of the subgroup
  }
}

/**
 * Decodes a compressed key to a point on the curve, without the subgroup check that is most of the cost of the
 * library's decoder. It is for keys of a trusted charter only, which auditors checked before adopting it.
 */
export function decompress(key: Hex): Point {
  const bytes = fromHex(key, 96);
  const flags = (bytes[0] ?? 0) & 0xe0;
  check((flags & 0xc0) === 0x80, "a BLS key is not a compressed point");
  bytes[0] = (bytes[0] ?? 0) ^ flags;
  const x = Fp2.create({ c1: Fp.fromBytes(bytes.subarray(0, 48)), c0: Fp.fromBytes(bytes.subarray(48)) });
  const y = Fp2.sqrt(Fp2.add(Fp2.mul(Fp2.sqr(x), x), G2.CURVE().b));
  const isLarger = 2n * (y.c1 || y.c0) > Fp.ORDER;
  return G2.fromAffine({ x, y: isLarger === (flags === 0xa0) ? y : Fp2.neg(y) });
}

/** Checks aggregate signatures. It keeps decoded keys, since nearly the same auditors sign every epoch. */
export class KeyRing {
  private readonly points = new Map<Hex, Point>();

  verify(keys: readonly Hex[], digest: Hex, signature: Hex): boolean {
    const bls = bls12_381.shortSignatures;
    try {
      const total = keys.reduce((partial, key) => partial.add(this.point(key)), G2.ZERO);
      const point = bls.Signature.fromBytes(fromHex(signature, 48));
      total.assertValidity();
      return !total.is0() && !point.is0() && bls.verify(point, bls.hash(fromHex(digest), SUITE), total);
    } catch {
      return false; // the library throws on bytes that are not a point of the subgroup
    }
  }

  private point(key: Hex): Point {
    const point = this.points.get(key) ?? decompress(key);
    this.points.set(key, point);
    return point;
  }
}
