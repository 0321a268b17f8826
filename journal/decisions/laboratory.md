# Simulating 40,000 providers with real proofs

> 40,000 providers are simulated, with real proofs.

## Problem

A full-scale epoch is 170 million challenges on 12 million items, and each answer must be a real Bao slice of an item
whose ID is its real hash. The laboratory must not cost more than the auditors that it measures.

## Options for content

| option | cost |
|---|---|
| Store the items | about 1.4 TB at these sizes |
| Generate each item's bytes from its number, and hash them on demand | 1.4 TB of hashing for the catalog, and up to 1 MiB for each answer |
| Few distinct items under many IDs | impossible, since the ID is the hash |
| **One shared filler, and a 64-byte tail for each item** | 0.64 µs an ID, so 8 s for the catalog; an answer is a copy and at most 11 compressions |

The first two rows are arithmetic, not measurements. BLAKE3 hashes a chunk together with its position, and nothing else,
so the subtrees of a common prefix are the same in every item. A test compares IDs and slices with those of the real bytes.
This content would let a provider cheat by keeping only the filler, which is no concern for a provider that we script.

## How a provider knows who is asking

Nothing in a challenge names the auditor, yet scenarios need providers that answer only colluders. Source addresses work
on one machine, but not when several auditors share a host. A preamble would add a write to every challenge. So a group
that a scenario singles out knocks on its own port, and all other auditors use the product's dialer untouched.

## No control channel

Every process derives keys, groups, catalog and timeline from the scenario and a start time. The same code therefore runs
on one machine or on hundreds, with nothing to copy and no coordinator for a partition to cut off.

## Grading

The grader's count of honest challenges is a plain loop over the input set that shares nothing with scoring. A provider
is "good" only if its own log shows no refusal, so an auditor that blames a provider for its own overload is caught.

## What the first full-scale run found

It collapsed: load 1,100 on 32 cores, half of it in the kernel. The guess was 45,000 TLS connections. The profile showed
76% of the clients' time in `bind`. `net.Dialer.DialTCP` binds a port even when given no source address, such a port must
be free for every destination, and 116,000 sockets were in TIME_WAIT. The benchmarks of the dialer had never had that many.
The overload exposed a second fault: messages waited in queues for seconds, and auditors took that for clock skew and
stopped auditing.
