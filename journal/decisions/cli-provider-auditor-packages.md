# Splitting the commands, the provider and the auditor into packages

**Problem.** Each of the three was one package. Any command could use any other's flags, the daemon's `Server` could reach
every field of a store, and the auditor's `node` every lock. It was the last day before a release, so only moves that change
no behaviour were allowed. [The architecture](../../docs/concepts/architecture.md#code) lists the packages.

| lines, without tests | before | after | what moved out |
|---|---|---|---|
| `cli` | 9,587 | 235 | `archivecmd` 3,339, `providercmd` 2,426, `clientcmd` 2,272, three small packages of commands, five shared ones |
| `provider` | 7,816 | 3,520 | `folderstore` 2,169, `bucketstore` 860, `storage` 385, `hashing` 384, `jobqueue` 321, `selfcheck` 183, `modulecache` 131, `fault` 87 |
| `auditor` | 6,104 | 5,367 | `handover` 382, `jobfiles` 295, `brake` 73, `gcpace` 44 |

**Method.** A throwaway program over `go/types` listed the names that would cross a proposed boundary, for the product and for
each test. If the list was short, it moved the files and exported those names. The help of all 64 commands was compared
before and after each move.

## Choices

- **Commands by role.** Only one role's package imports another's: `get` reads an imported path through three functions of
  `archivecmd`. Tests that run a whole command line stay in `cli`, since they need the root command.
- **A package for each kind of store.** One package for all stores was tried first, on paper. It would have had about 3,800 lines, and
  the methods of `Store` had to be exported either way. The daemon used a folder's disk queues directly in one place, which
  became `Folder.ProveAbsence`.
- **The disk queues stay in `folderstore`.** Nothing else uses them.
- **Most tests of the stores stay in `provider`,** because they ask what a running daemon answers. Five need both a daemon and
  the inside of a folder. They are in `folderstore`, with a second, smaller test daemon.

## Tried and left

These boundaries were listed, and not built.

| part | what would cross | why it stays |
|---|---|---|
| the auditor's history: fetching, scrubbing and retention | 13 fields and methods of `node` one way, and 7 methods the other | It needs a wide interface, or one loop in place of several goroutines. |
| the auditor's `held` and `shelf` | 20 names, used in 31 files | Nearly every field would be exported, so it would hide only one lock and what that guards. |
| the daemon's admitting of losses | 30 names one way, one of them a lock, and 9 the other | It shares its state with the read path. It should first become a pure machine. |

So the auditor is still mostly one package. Its session, outbox, computing and catching up share one goroutine's state, and
separating them means rewriting concurrent code. `handover` has no socket or clock, but the simulation does not run it yet.

## What went wrong

- Moving a file and qualifying its names in one commit left several files under half alike, so git does not see them as
  renamed: among them the provider's `absence.go`, `store.go`, `lent.go`, `refusal.go`, `disk_test.go` and `disks_test.go`.
- A method cannot be declared on another package's type. Two methods of the shared flags and two of `Original` became functions,
  and the commands that print verdicts got a type of their own, `verdictFlags`.
