# The archive is several packages

**Problem.** `archive.Archive` had 165 methods in 35 files, and every one could reach every field. Six groups of bugs lay in that one package, so their fixes could not be made side by side.
Its 207 tests ran in turn, and took 139 s on two cores.

**Options.**

| option | result |
|---|---|
| Only rename files by subject | No boundary that the compiler checks. Not tried. |
| Four packages: placing, files, names, delivery | The graph of uses, listed with `go/types`, had cycles. Reading an item is needed by placing, restoring and fetching names; founding asks the auditors; storing names uses the copier. |
| Those four, with `health` and `transfer` below them, and `founding` and `recovery` above | No cycle. Chosen. |

The move was made by a throwaway program, which turned each method into a function that takes the archive, and exported what crossed a boundary. All 229 tests were kept, and no behaviour changed.

**What it gained.** With the packages tested side by side, the slowest took 42 s on a shared machine. Marking 192 tests as parallel left that one at 41 s, since it waits out real time limits, and took the next slowest from 21 s to 10 s.

**What it cost.** The core type now exports its lock, key and `Commit`, and some names are exported only for tests. Uploading the sealed names stays in `place`, since it drives the copier.
