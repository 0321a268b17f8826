# An append-only log for the auditor's records

> The auditor's records go in an append-only log.

## Problem

An auditor may acknowledge a batch or send a vote only once it is on disk. That is about 3,000 batches and a few
dozen votes an epoch, and the syncs before the votes are part of the verdict wait. The records are written once, read
only at start-up, and dropped a whole epoch at a time. The disk may also be full, fail a sync, or return wrong bytes.

## Options

Time to save 3,000 records of 3 KB, on a virtual disk shared with other work (AMD EPYC, mean of 3;
`go test -bench . -benchtime 3x ./records` in `experiments/`):

| | one sync a record | groups of 30 | one flipped bit in a value |
|---|---|---|---|
| bbolt v1.5.1 | 1.92 s | 121 ms | returned as if intact (`TestBboltReturnsDamagedValues`) |
| **append-only log** | 1.10 s | 64 ms | reported, and the file set aside |

Grouping matters 17 times over, and the choice of engine only twice. So speed did not decide. bbolt would need our own
checksums on top, and a rule for what to trust when one fails. A log makes that rule simple, and nothing here looks
records up by key.

## Decisions

- **After damage, keep a prefix.** Salvaging the intact records behind a damaged one keeps more, but gives a state that
  never existed: a vote without the batches that justified it. A prefix is exactly an old disk, which the protocol has
  to survive anyway.
- **The frame's size has its own checksum.** With one checksum over the frame, a flipped bit in a size points past the
  end of the file and looks like a write that a crash cut short, so everything behind it would vanish unreported.
- **One log for all epochs.** Two or three epochs are live at once, and a file for each would cost a sync for each.
- **A failed write ends the log object.** Retrying the sync is not enough: Linux may mark the pages clean, so the second
  sync succeeds and a later read comes from the cache. `Open` therefore writes the last segment out afresh. That also
  makes `Open` the test of whether the disk works again, so rejoining after a full disk is the ordinary start-up path.
  Segments end at 4 MiB to keep the rewrite cheap.

## Not covered

A last segment that has lost whole frames from its end cannot be told from an old disk. Only the question that every
auditor asks its peers at start-up finds that.
