# Comparing holdings before cutoff

The wait for seals that would add to the union is [superseded](../runs/tracing-the-close.md).

## Problem

With 300 auditors a bad day should close in 3 s. On [separate machines](../runs/thousand-machines.md) the decision alone took 4.2 and 5.6 s.
`BenchmarkClose` had neither that day's mix of liars nor any limit on bandwidth. It now has both, with lines of 100 Mbit/s that send in order.
Its `-uneven` adds round trips of 80 to 200 ms, clocks up to 50 ms off, and last batches that are signed a second before cutoff.

    go test ./internal/agree/replica -run xxx -v -bench 'Close/bad-day$' -benchtime 1x -auditors 300 -uneven

Unless marked, figures are in virtual time, from one run each, for the slowest honest auditor. A verdict is charged 0.3 s. Clients are left out.

## Where the time went

| seconds after cutoff, by that command | before | cause | after |
|---|---|---|---|
| median seal | 0.69 | Everyone waited for pushes that hoarders would never make. | 0.09 |
| median offer | 1.68 | Hoarded batches, then a query to every peer, then two echoes 0.45 s apart. | 0.98 |
| different honest offers | 49 | Each took the first quorum of seals, with some forkers' among them. | 1 |
| median decision | 2.87 | Round 0 failed, and a proposal had to spread. | 1.22 |
| last certificate | 3.50 | Scoring, and finding bad signatures. | 1.76 |

With even timing, the profile of the close had 29% in making and answering queries and checking their answers, and 16% in root signatures.
With 60 forkers each auditor also received 4 MB of listings after cutoff, and spreading took 3.5 s, with 199 different offers.

**The roofline** is about 0.9 s, by arithmetic. It is a trip for seals, two for a batch that only seals reveal, one for echoes, 0.3 s of scoring that covers both votes, and a trip for signatures.
The processor is nearly as tight a bound: 0.8 to 0.95 s in the close, of which scoring is 0.3 s and each message to all is 24 ms of sockets.

## What each change gained

The same command at 150 auditors. Each row adds one change to the row above.

| | different offers | wait, s |
|---|---|---|
| before | 9 | 2.42 |
| drafts before cutoff | 6 | 1.96 |
| ask reliable peers while a request to a liar is open | 2 | 1.74 |
| leave out forkers' seals, wait for holders of rare versions, and echo sooner | 1 | 2.02 |
| seal without waiting for withheld batches | 1 | 1.42 |
| fetch the last slot widely from cutoff, and need echoes from 59% of seats instead of 67% | 1 | 1.40 |

The choice of seals lost 0.3 s here, probably in its waits. It stays because one odd offer fails round 0 when liars abstain.

| 300 auditors | before | after |
|---|---|---|
| `bad-day`, uneven | 3.50 | 1.76 |
| `fork+withhold+flood`, even | 6.92 | 1.19 |
| `bad-day+abstain`, uneven, `-epoch 60s -lottery two` | not run; 2.97 with the defaults | 1.26 |
| `open-forks+abstain`, uneven, `-lottery three` | not run; 4.3 with even, unlimited lines | stopped unfinished |

At 61 auditors, `healthy`, `crashed`, `healed`, `private`, `phantoms` and `hoarded` stayed within 0.03 s. `sprung` went from 1.94 to 1.77 s, `forks-of-all` from 1.30 to 0.88 s, and `thawed+open-forks+abstain` from 4.9 to 3.7 s.
The costs were 1% more processor time in a healthy epoch, and 19% more bytes of batches when a split heals after cutoff.

The [stand-in](../runs/close-beside-challenges.md), in real time on a busy machine, decided after 0.74 and 0.81 s, and was final after 1.84 and 2.09 s. One epoch without drafts took 1.08 and 2.04 s.
Either way its core was full, it peaked at over 300 MB, and the verdict took 0.8 to 1.2 s by the clock. Computing is now the largest part of its wait.

## Options that were not built

| option | why not |
|---|---|
| Leave a forked version out of the seal once it can have no receipt | That takes denials from `2f+1` seats, which liars can prevent by silence. |
| A value with only the versions that enough seals name | It changes which values are valid, so older auditors could not vote with newer ones. |
| Echo the drafts, and offer without waiting for echoes of seals | It would save a trip. But a liar's private seals would get into proposals again, and every voter would query the proposer for each. |
| A new kind of message for drafts | Older auditors would report each one as a peer's fault. |

## Wrong guesses

- **That forks were the whole cost.** Hoarders cost up to 0.6 s twice. A liar's claim arrived first, so it was asked, and the honest holders were not asked until it timed out.
- **That a quorum of echoes is the natural threshold.** When liars abstain it needs every honest auditor. One straggler made all the others time out and cut at slightly different places: four offers, and 3.5 s at 300.

## What remains

- In the uneven bad day with 20 s epochs, offers still come about 0.6 s after a quorum of seals is usable, and some auditors seal 0.6 s late. We did not find out why. With 60 s epochs, where only one slot's batches follow the draft, neither happened.
- Forks made after the drafts still cost a query to every peer.
- A liar that has not forked can still split the offers, with a seal that names an invented version and is echoed by just enough seats. Round 1 is no faster than it was.

## A fresh lottery

With 300 auditors, `-uneven -lottery fresh`, once each on a busy machine: the bad day took 1.75 s, but `open-forks+abstain` took **5.5 s**. Its offers came at 1.4 s and its decision at 5.0 s,
so the time is in agreement, after the offers. [waiting-for-clean-seals](waiting-for-clean-seals.md) found the cause.
