# What liars and hogs could still take

> Full queues drop answers before connections, reconnecting has a price, and job places are taken back.

Five gaps were left after the [combined attacks](combined-attacks.md). Figures are for 300 auditors with 99 liars unless
stated, and timings are single runs on a busy, shared AMD EPYC machine. Only the chosen options were built.

## Peers that never read

Each peer could keep 512 KiB queued, and all 48 MiB more, after which the slowest lost its connection. That was too much for
liars and too harsh for others: when all asked for a full window, honest peers were disconnected too.

| option | |
|---|---|
| smaller limits | The only source of 990 batches may owe 200 peers 380 kB each. It would hang up on them, and lose their votes. |
| queue references to the pool's batches | Listings and proofs are made for one peer, and a queue would keep a final epoch's batches alive. |
| a deadline on each message | Liars can fill their queues at once, and read just in time. |
| **one message's worth each, 8 MiB shared, and drop answers before connections** | Chosen. A lost answer is asked for again anyway. |

The liars could hold 101 MB, and now under 27 (`go test ./internal/exchange/peer -run NeverRead`). A queue's oldest answer is never
dropped, so a slow peer always advances. Messages to everyone are counted apart: ten parked batches are 330 kB, and would have counted as 99 MB.

## Reconnecting

A connection cost only the transport's allowance: 768 at once and two a second. It now costs 8 KiB of the budget for what was not
asked for, plus the bytes that the last one broke off. That is about 23 at once and one every 2 s, and a peer in debt gets none.

Reading what a connection resets found worse than cost. It cleared the peer's record of failures, and hanging up cancelled a request
without blame. An author could thus stay the only peer that was asked for its batch. Hanging up is now a lapse, and a record is cleared
twice an epoch, since an honest peer's connection may really have been at fault.

| `go test ./internal/exchange -run 'Reconnecting\|HangUp'` | before | the test now requires |
|---|---|---|
| requests in a minute to a peer that reconnects each second | 121 | at most 12 |
| 33 of 100 claim a batch, and hang up just in time | not fetched in 10 attempts | fetched within 10 |

TLS shows who is calling after the server has done its work, so handshakes that fail needed [another limit](strangers.md).

## A frozen auditor and a job's record

| option | |
|---|---|
| ask five, and wait for three | Two more connections for every job, and two frozen among five is common when a third are. |
| return after two, and finish in the background | A command exits, and the third copy is lost. |
| time the others, and give up on a straggler | A near auditor would make every far one look frozen. |
| **after 0.6 s of silence, ask another for the same rank** | Chosen. It is the race that reads use, and also holds back when the client is short of processor time. |

With one of four auditors frozen, the hand-over took 10.0 s. The whole test now takes 0.7 s, and three auditors still have the record
(`go test ./client -run Frozen -v`). A module's upload gets longer, or a slow link would carry it many times. If fewer than three auditors
of the whole roster will take a record, the client still waits out the frozen ones.

## Job turns

The order of turns was fair, and their length was not: a turn could last over a minute, and a job waited 10 s.

| option | |
|---|---|
| keep a place free for other clients | A provider's only client would get less than `--jobs`, and with one place there is none to keep. |
| end the jobs of whoever has used most time | A client with a tiny job every few seconds could then end every long job of another. |
| **share places equally, and protect a client's last one for a turn** | Chosen, with a wait that outlasts that turn. |

Twelve loops sent a module that is quadratic to compile to a provider's server, with real child processes, all on one core. Another client sent five small jobs.

| places | before | after |
|---|---|---|
| 2 | 2 of 5 ran | 5 of 5, in 1.0 to 1.1 s |
| 1 | 3 of 5 ran | 5 of 5, in 4.2 to 5.5 s |

A module's upload is part of its turn and ends with it, or two idle connections would hold both places.

## Memory

`MESHLAB_PROFILE` wrote its heap profile at the end, when an attack has left no trace, and now keeps the one at the peak. In
`scenarios/combined-attacks.yaml`, with 61 auditors, it was taken of four honest ones:

| MB | before | after |
|---|---|---|
| resident, the calm first epoch | 22 to 24 | 20 to 23 |
| resident, the peak | 31 to 32 | 29 to 31 |
| live heap at the peak, with about 3 of the laboratory's own | 8 to 14 | 11 to 15 |

So these attacks hardly use what was changed. The peak comes while a verdict is computed, and is mostly tables and their rows, which
grow with the providers. The transport has about 2 MB. What grows faster than the roster is the protocol's own state, so that was taken from
`BenchmarkClose` with `-auditors 300 -epoch 60s`, under `GOGC=25 GODEBUG=gctrace=1`. All 300 machines share that heap and its batches:

| | largest live heap | over the calm one, for each of 201 honest auditors |
|---|---|---|
| calm | 452 MB | |
| stall, seal phantoms and report late | 1,201 MB | at most 4 MB |
| private seals | 2,068 MB | at most 8 MB |
| fork, withhold and flood | 2,610 MB | at most 11 MB |

Five times the 7 to 10 MB that the attacked epochs add, and those 11 MB with the collector's half on top, come to 50 to 65 MB.
On a healthy 106 MB that is **about 170 MB, an estimate**. [Later runs](../runs/full-scale.md) at 300 peaked at 195 and 155 MB.

Going through what a liar could choose to make us hold found far more than the scenario does:

| | before | after |
|---|---|---|
| a valid batch of 33 kB, with 256 empty arguments in each job record and every kind of result, decoded | 399 kB more | 2 kB more |
| 990 of those | 395 MB more | 2 MB more |
| messages held for a peer that is left unread | 3 | 2 |
| listings kept for a peer that replaces its seal | 4 | 1 |

The first row is `go test ./internal/format/batch -run Decoded -v`. Job records and groups of results now stay encoded, as votes did, and are
decoded for each use. A tighter rule on arguments would have changed the format, and left the groups.

**The limits still add up to more than 200 MB:** about 250 MB on top of a healthy auditor, by the [table](../../internal/agree/replica/README.md#memory), if
liars reached all at once. No such attack was built. Filled batches are the largest part, and cutting them means serving batches from disk.

A stranger's [flood](history-checker.md) is another cost. A held connection takes about 23 kB in `net/http`, so the 2,048 allowed take 47 MB, and
512 handshakes 12 MB, before the collector's share. That was [cut later](strangers.md).

## A wrong guess

We took the largest block in the profile for the copy of a table that is made to store it, and removed that copy. The block stayed
the same size, so the saving is of garbage only.
