# What 1,000 machines and the rehearsals showed

## Problem

Ten one-minute epochs in a row at full scale is 2.4 million challenges a second. On loopback an auditor needs 28 µs for each, a quarter of a core. The
question was what else gives way. There was machine time for about 28 minutes of 1,000 machines, of which starting them took 10. These are the figures, at `cf7f69b`:

| | 60 s, calm: epochs 1 to 5 | 120 s, bad day: two epochs | target |
|---|---|---|---|
| planned challenges made, % | 99.9, 99.0, **96.9, 96.2, 96.7** | **96.4, 98.4** | 99 |
| good providers failed, of about 40,000 and 36,000 | **9, 297, 392, 1,058, 1,154** | **4, 4** | none |
| bad providers that passed | | none | none |
| verdict wait, s | **1.3, 1.1, 1.2, 1.4, 1.3** | **6.0, 7.7** | 1; 3 |
| computing a verdict, median auditor, s | 0.5 to 0.9 | **1.7** | 0.5 on a bad day |
| an auditor's whole processor time for a challenge, median, µs | **44 to 48** | 63, 76 | 25 at 60 s |
| follow-ups, rechecks, spot checks and sweeps, % of planned reads | 2.1 to 2.9 | 6.8, 7.6 | 10 |
| most requests to a provider in a slot, times its plan | 1.8 to 2.9, and once **4.3** | 2.6, 2.8 | 3 |
| an honest auditor's memory, most, MB | **165 to 227** | **238, 284** | 150; 200 |
| most received from peers, MB, pings included | 3 to 13 | 46, 64 | 25; 75 |
| an outsider recomputes, one core, download included, s | 1.9 to **4.5** | **3.5, 4.6** | 3 |
| look-ups: failed; slowest 1%, s | none; 0.6 to 0.8 | none; 0.4 to 0.5 | |
| reads and jobs that failed | 4 of 11,549; 578 of 82,141 | 8 of 11,240; 78 of 118,955 | |

## Rehearsals

Few auditors, each at the full rate, against the whole catalog, with round trips of 80 to 200 ms. One run each.

| auditors | provider machines | challenges a second for each | change | provider machines that fell behind | good providers failed, first epoch |
|---|---|---|---|---|---|
| 16 | 36, one core | 3,400 | | 20 | about 17,000 |
| 13 | 39, one core | 2,600 | a lighter load | 12 | about 12,400 |
| 13 | 39, one core | 2,600 | less falling back to connections, and farms that number only their own items | 5 | about 1,000 |
| 5 | 8, two cores | 4,900 | two cores | none, at 48% busy | none |

The third row has two changes at once, so we do not know what each gained. The first rehearsal found the [feedback](../decisions/challenge-path.md#the-first-design-collapsed) from datagrams to connections.

We had guessed that many one-core machines would carry most, since each has a tunnel of its own. It was the reverse: a two-core machine carried twice the load at 48% busy against 80%.
On one core the tunnel and the farm take turns, and each packet pays for waking both. The farm's process itself was a fifth of the core. One-core auditors reached 99% and made under half
their plan. So auditors and providers got two cores, and the one-core machines got clients.

## Sixty seconds

The first epoch made 99.86% of its challenges, and judged 39,991 of 40,000 providers rightly. The other nine were among the ten largest.

**The rehearsals could not have shown that, and arithmetic would have.** A provider with 470,000 copies gets 261 runs from each auditor. From 16 auditors that is 700
challenges a second, which fits in a farm's share. From 300 it is 13,000, and a farm cannot split one provider. Those ten machines got over twice the others' 5,300.

The rest was slower, and worse:

| epoch | made | good providers failed | auditors' machines busy: median; most | providers' | make-up challenges, millions |
|---|---|---|---|---|---|
| 1 | 99.9% | 9 | 73; 92 | 74; 99 | 0.1 |
| 2 | 99.0% | 297 | 77; 92 | 74; 99 | 0.8 |
| 3 | 96.9% | 392 | 81; 92 | 74; 99 | 2.6 |
| 4 | 96.2% | 1,058 | 82; 92 | 74; 100 | 3.2 |
| 5 | 96.7% | 1,154 | 81; 92 | 73; 99 | 2.8 |

Two cores at 4,900 a second had been 48% busy with 5 auditors. At 5,300 with 300 they were 74% busy. We think that a tunnel with 300 peers moves fewer packets at a time, and that 1,000 machines
compete for their hosts; we did not separate the two. Clients and jobs begin after the first verdict, and the slowest auditors then shed challenges.

Failures rose in steps of about a hundred, which is one machine's providers. **An overloaded provider does not recover.** A request that is not answered in 0.6 s is sent up to four more times, and
then by connection. Those packets are outside the budget of three reads a run, and one provider logged 4.3 times its plan. A real provider of ordinary size has 50 challenges a second and a machine to
itself, so mostly the laboratory and the largest providers meet this. It is still a fault of the product, and the first thing to mend. [overload](../decisions/overload.md) has the cure.

In one auditor's profile, system calls were 32%, ordinary reads 22%, deciding what to ask 12%, and peers and agreement under 15%. Its tunnel took more than it did.

## Two minutes, and the bad day

We stopped that run, and used the eight minutes that were left on three epochs of 120 s. At half the rate, provider machines were 47% busy, and 57% on the bad day.

- **The load held.** Follow-ups and rechecks were under 8% of the plan, where they had been half the observations. No farm ran out of sockets. All 3,201 dead, silent and shy providers failed in both epochs, none was
  disputed, and no provider was unverified.
- **The close did not improve on the clock.** Clients waited 6.0 and 7.7 s, against 5.4 and 9.2 s for the first release. The median auditor decided after 4.2 and 5.6 s, where 31 processes on one machine had the whole verdict in
  about 3 s, and scoring took 1.7 s against 0.3 s on an idle core. Both share one thread with the next epoch's challenges, whose pause ends 1.2 s after cutoff. That is our guess at the cause; no profile was taken in this run.
- **99 killed at cutoff** were meant to show a wait of about a second. The verdict came only after they had restarted, at 8.3 s. Two auditors' batches were missing from that epoch, and one machine had lost its links. With any of those outside the 99, the rest were short
  of a quorum. So this measures a restart, and the crash of exactly a third is not measured on real machines.

## What went wrong in the measuring

- Five of the largest providers' machines, and one other, gave no logs. They were among those that the first run had saturated, and may have got the order to restart late. The four good providers that failed on the bad day
  may be due to that, to load, or to both. The grader also takes 12 providers with no logged refusal for good ones; all are in groups that misbehave, and we put them on the sixth machine.
- The history checker recorded the first run only, since it took the old genesis for the second. It had no `auditmesh` beside it, so its own recomputation failed; meshlab's outsider recomputed all eight epochs. It found the good providers that failed, and that the sixth epoch,
  in which we stopped, has no verdict. Its rules on roots, receipts, rows, pay and bad providers held.

## Next

The overload [now ends](../decisions/overload.md), and [pausing challenges for the close](close-beside-challenges.md) gained nothing. [Sixteen auditors](sixteen-auditors.md) have since sustained 60 s.
For the next large run, put the ten largest providers on machines of their own with four cores or more, and use about 600 two-core provider machines: 74% busy has no room for the slowest.
