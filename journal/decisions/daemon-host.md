# Hosting the protocol machine

> One queue holds effects behind a sync, and a failed write is handled like a crash.

## Problem

The machine returns records to save and messages to send, and no message may leave before the records behind it are
synced. The disk may be slow, full or failing, and the auditor has to rejoin by itself afterwards.

## Syncing without stopping

Syncing inside the loop is the simplest, and costs one sync for each of 3,000 batches: 1.1 s against 64 ms in groups of
30 ([the record log](record-log.md)). Most of those batches arrive in ten bursts, the last just before cutoff. So the
machine runs on during a write, and one queue holds back every later effect, in order. A vote can therefore wait for the
sync of an unrelated batch. Tracking which effect depends on which record would avoid that, but a mistake there is a
broken promise, and a mistake in a queue is only a delay.

The test wraps the store and checks each outgoing acknowledgement and root signature against what has been synced.

## One way to recover

After a failed write the machine believes things that the disk does not. Retrying the write and carrying on would be a
second recovery path, and one that is almost never run. Instead the daemon throws the machine away, hangs up on its peers
and starts as it would after a crash. Auditing and the HTTP server live outside that, so a short fault loses no slot.

## Found while putting it together

- **"Serve nothing before recovery" could deadlock.** Recovery needs answers from a quorum of the current roster. After a
  power cut, new members that have not yet seen the verdict that seats them cannot answer, and must fetch it from auditors
  that are themselves recovering. So a request may say that it is catching up, and is then served. Anyone can say so;
  all that they get is a certified verdict that may be old.
- **Catching up in a partition.** Without a quorum the machine asks to catch up once a second, and a search ends only when
  a third of the roster has said "nothing newer". That would be 30,000 requests a second in a mesh of 300. The daemon first
  asks four servers, and searches only if one of them claims something newer.
- **Skipping a change with unknown rules is unsafe.** An old build could name a later change that goes back to rules it
  knows. But a seal covers all earlier changes too, so one liar could then have the unknown one adopted, and stop the
  mesh. An old build therefore names nothing past the first change that it cannot run.
- **A leak that was not one.** The first 500-epoch soak failed: the collector's goal rose from 5.5 to 7.1 MB, which is
  0.8 MB of live heap. The guess was job records. Heap profiles of a second run, 268 epochs apart, differed by only 37 KB,
  and showed one object of that size: the 0.77 MB gzip writer that the metrics handler keeps in a pool. With compression
  off, the unchanged soak gives 5.1 and 5.4 MB, 30 and 31 MB resident, and 124 files of 0.24 MB on disk in both windows
  (`go test -tags e2e ./e2e/daemon -run Flat -v`).

## Not done

A speculative computation cannot be interrupted: the machine asks for one at a time, and scoring takes no context. A wrong
guess therefore delays the right computation by at most one run of the scoring.

## Is memory flat?

`make soak` passed, but its floor of live objects rose by 8% from epochs 100-199 to 400-499, which a slow leak would also
do. A profile of every allocation named one thing that kept growing: the cache of 1,024 recent proofs, which this workload
fills by about one entry an epoch. A run of 3,000 epochs then showed it level off. One auditor of four, with 300 ms epochs:

| epoch | 200 | 600 | 1,000 | 2,000 | 3,000 |
|---|---|---|---|---|---|
| heap after a collection, MB | 4.3 | 5.1 | 5.4 | 5.5 | 6.0 |
| resident, MB | 32.0 | 36.2 | 37.1 | 37.4 | 36.3 |
| data folder, kB | 251 | 252 | 243 | 244 | 250 |

From epoch 1,400 on, the heap moved between 5.3 and 6.2 MB.
