# One rule for an auditor's own trouble

> A challenge counts only if the link to peers was proven around it, whatever it met.

This replaces [own-trouble](own-trouble.md) and [roll-call](roll-call.md). [link-probes](link-probes.md) and [link-resolver](link-resolver.md) add two tests to it, and the code is now in `challenge/link`.

## Problem

An auditor used to decide after each slot, from what it had met, whether the trouble was its own. That took about 16 mechanisms:
unusual silence, ailing providers, lapses, roll calls, doubted shut-outs, a pause meter, a lag survey. Voiding by outcome biases the
sample, so each mechanism corrected the one before. A provider that dropped 3,131 of 4,443 requests still got a verified pass.

## The rule

A challenge counts only if the link was proven around it. The link never sees an outcome.
[Challenges](../../docs/concepts/challenges.md#the-auditors-own-trouble) has the paragraph. It is `audit/link.go`, about 150 lines, and
80 for pings. They replace about 900.

| choice | the other option | why |
|---|---|---|
| The window has a fixed length: the time to answer, less the tolerance. | From a read's start to its end. | A silence lasts longer than a pass, so it would be voided more often, and a flapping link would flatter a provider that drops requests. The price: every batch now waits about 4 s after its slot, as it already did when any provider was silent. |
| Reads are voided singly. | Whole slots. | A break costs about 7 s of reads, and not 6 minutes. |
| The window stops a fifth short of the time to answer. | Covering all of it. | The proof would come up to 1 s after the last answer, which a grace of 6 s has no room for. A cut in that last fifth can harm only a provider that takes over 4 s. |
| Own lag is a step that comes late. | A meter for each read. | A late step shows a stopped process, a starved one and a jump of the clock alike. |
| Planned reads go on while the link is down. | Asking nothing. | Bad data still raises claims, and lost copies are confirmed during a split. |
| In a follow-up or recheck only silence waits for the link. | Holding passes and bad data too. | No rate is made from those reads, so nothing is biased. Holding each for 4 s would cost a claim a slot in a 60 s epoch. |

**A wrong guess.** A span of proven time first began when its first ping was *sent*. Five old tests then failed perfect providers: a ping
sent in a cut's last moments is answered in time, and vouched for reads that the cut had already refused. A span now begins when the answers are in.

**A second one.** We expected pings to see any cut that costs a read. With 600 ms to answer, a cut of 100 ms loses a SYN that TCP resends
only after 1 s, while the next ping repairs the lost one within the tolerance. No rate of pings fixes that, so reads now dial again within their time.

## The link's size

`go run ./internal/lab/sim/simcheck audit -auditors 31 -seeds 1000`, with `mesh.LinkSize` edited. Each figure counts one provider
in one epoch, of about 16,350 good and 1,370 dead. Three runs in four have splits, stalls or crashes, and seven in ten have 10 liars.

| size | good: verified pass | good: disputed | good: failed | dead: verified failure | crashes survived beside 99 liars of 300 |
|---|---|---|---|---|---|
| over a half, 16 | 86.5% | 4.0% | 5.5% | 98.9% | 50 |
| **over three-fifths, 19** | 82.6% | 4.6% | 3.5% | 97.6% | 20 |
| a quorum, 21 | 78.9% | 5.2% | 2.7% | 96.9% | 0 |

A good provider fails when a linked side cannot reach it. There is no knee: going from a quorum to three-fifths buys 3.7 points of verified
passes for 0.8 of such failures, and going on to a half buys 3.9 for 2.0. The last column decides against the quorum, since liars and one
crash could then choose which reads count. Rosters of 1, 2, 4, 5, 7 and 10 have no room, and there the size is a quorum.

## What pings cost

Rounds are spaced so that an auditor sends about 120 pings a second, until the beat reaches half the time to answer. These are calculated.

| auditors | beat | pings a second | MB an hour, each way |
|---|---|---|---|
| 7 | 0.5 s | 12 | 2 |
| 300 | 2.5 s | 120 | 22 |
| 1,000 | 2.5 s | 400 | 72 |

Heartbeats travel with pings, so they no longer cost packets. Among 300 auditors with no providers, pings were about 90% of the packets between
peers, and took about 1 s of processor time in a 60 s epoch: 2 µs for each challenge. Two cheaper designs were not built. A random sample cannot prove 181 of 300
when just 181 answer. Pinging only those that answered last time saves a third at best, and lets liars break a round whenever they like by answering once.

## A provider that moves

After a late verdict, auditors kept a provider's old address for half an epoch, but forgot that at a restart. And a provider that closed the
old one when the change took force was failed by those that remembered. Storing the notice would have fixed only the first.
Trying the other address after any failure gives a provider that drops 30% a rate of 9%. So a read goes to whichever address takes a
connection, and the request is sent once.

## The stall of two auditors

With two of four auditors stopped for 50 s, a third had no slot in some verdict, in 1 run of 6 before this change and 1 of 6 after. We
suspected the rule that holds batches back under lag. The cause was in the close: an epoch of a backlog was sealed as it opened, before
the running auditors' batches had arrived. With that mended, none was missing in 10 runs. But one that had run throughout still fell to 19% trust in
the epoch of the recovery, because its link came back last. Trust now stands still in a thin verdict.
