# Splitting large types, and which libraries replace our code

## The problem

A review found types with over a hundred methods, in which any method could touch any field. It also listed
hand-written code that libraries might replace, and code that might serve only old programs. It had tried none of its proposals.

## Types

We listed the fields and methods that each method uses, and moved the groups that had state of their own.
A new type is given what it needs, and has no pointer to the whole.

| type | methods before | after | new types |
|---|---|---|---|
| `auditor.node` | 168 | 139 | `history`, `moduleStore`, `jobIntake`, `receiptFolder` |
| `place.copier` | 99 | 82 | `verifier`, `locator`, `unsignedResults` |
| `audit.Machine` | 33 | 28 | `flights`; the patrol and the open slot took four methods |

The first two are still too large. In the node, the next groups are the handover probes, the pulling of changes, and
the HTTP server. In the copier, planning and signing both call `step`, and share one lock with the report.

## Libraries

Only the first row was built. The others were judged by reading the code, and nothing was timed.

| by hand | decision |
|---|---|
| The two caches of modules | They use `golang-lru`. It counts entries, so the bounds on bytes are still ours, and few lines went. |
| `folderstore/kept.go` | It stays. Challenges are random, so it evicts at random and reads under a shared lock. An LRU needs an exclusive lock for each read. |
| `inventory/sorter.go`, `place/backlog.go` | They stay. Each spreads records over buckets in one pass, in files that a crash cannot leave behind. A merge sort would still need the same encoding. |
| Doubling pauses | They stay. Most are one `for` header, and each has its own rule for stopping. |
| `system/xattr` | It stays. It is five one-line calls, and their stubs for other systems. |

## Code for old programs

The mark in a nonce and `CheckAuditable` had already gone. The rest is needed while a mesh upgrades.
Auditors upgrade before the archive does, so they must audit under its old rules. Old daemons go on serving, so
repair must cope with one that cannot check a copy. The second file for each user of a store is also the only record of a user
while the store has no identity.

## The client and the scorer

`Verdict.Verify` is a method, so it cannot move to another package without breaking callers. The client therefore still imports the scorer.
