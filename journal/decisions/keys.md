# Keys and hashes

> Three keys from one seed, ZIP 215, and a BLS library in pure Go.

## Problem

A client should check one small certificate an epoch, the product must build with Go alone, and all auditors must accept
exactly the same signatures. One that verified for some and not for others would split the input set.

## BLS library

Reference figures on one core, for signing, verifying, and aggregating 201 signatures with checks:

| library | figures | |
|---|---|---|
| `gnark-crypto` | 0.7, 1.2, 17 ms | chosen: pure Go, with the pairing and hash-to-curve; we supply only the ciphersuite's names |
| `blst` | 0.5, 1.8, 23 ms | needs a C compiler, which would rule out plain cross-compilation |
| `circl` | 2.2, 4.6, 65 ms | three to four times slower |

Signatures are in the small group (48 bytes) and keys in the large one. Every auditor decodes 201 signatures after each
cutoff, on the path to the client, while keys are decoded once for each roster.

## Ed25519 rules

The standard library verifies without the cofactor, and batch verification must use it, so the two disagree on signatures
that a liar can craft. Everything verifies under ZIP-215, where they agree. `curve25519-voi` is also about twice as fast
as the standard library (32 against 59 µs), and has the VRF.

## One seed, three keys

The VRF could reuse the Ed25519 key. A separate derived key costs 32 bytes in the roster and spares any argument about
using one key in two schemes. An operator still keeps a single secret. The file repeats the public key, because otherwise
a flipped bit would silently be a different, valid identity.

## SHA-256 for everything but items

Items use BLAKE3 because its tree proves ranges. Verdict trees hash tens of thousands of inputs of under 200 bytes,
where BLAKE3's wide vectors do not help, and SHA-256 has processor support and is in every standard library.
