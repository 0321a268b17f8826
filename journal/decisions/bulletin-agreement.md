# Bulletins: sign any list that the reports permit

## Problem

Auditors find dead providers by trials. A quorum must then sign one list, in about a second. With 99 of 300 silent, all 201 honest auditors must sign,
while their findings keep changing, and while liars can make their counts differ by 99. An auditor has 10% of a core for everything, and reads and pings take 4.

## Options

| option | |
|---|---|
| A second `replica`, with one slot for each tick | One recomputable bulletin a tick. Simulated; it lost. |
| Sign anything between two thresholds of findings | Fails on paper. "May" must be 150, so "must" is 249, which a dead provider never reaches while liars cover. And a proposer that counts 201 cannot tell whether the others count 201 or 102. |
| The proposer carries signed findings | Calculated: 25 kB a proposal, and 135 MB from one proposer when 12,000 die. A liar can still pick 201 statements of which only 102 accuse. Not built. |
| **Two more stages of unsigned reports, as in Bracha's broadcast, and then sign anything between** | Built. |

Bracha's amplification is left out: a stage never feeds itself, so a withdrawn finding takes all conclusions with it.

## The race

All simulated, with 300 auditors 200 ms apart unless said, and 40 µs charged for each message at each end. The two did not run in one harness, and each met its own worst attacks.

The replica is the real machine under `BenchmarkClose` with one slot (`experiments/secondreplica`). Its batches are generated, and 10 ms stands for counting them; no list was computed.
Each figure is one close. The wait for a tick of 10 s and its grace of 2 s is added by calculation. The other design is `lab/bulletinsim`, with 100 deaths for each attack, on a seed that was not used for tuning.

| | second replica | permitted lists |
|---|---|---|
| the close alone: healthy; 99 crashed; false signatures; forks; forks and floods | 0.60; 0.62; 0.78; 1.2; 3.2 s | |
| from the 150th finding to every auditor, median: healthy; under the slowest attack tried | 7.6; 10.2 s | **0.55; 1.5 s** |
| the same at 99% | 12.5; 15.1 s | **1.4; 2.2 s** |
| an auditor's core while nothing changes | 4.5% | **0.13%** |
| the same with a death every 2 s: healthy; under attack | 4.5%; 12.7% | 3.2%; 5.6% |
| back to the present after a split | 27 s after five minutes, at 5 s ticks with 31 auditors: it closes every missed tick | **under 2 s** after an hour, with 12 auditors |
| after all auditors were down | nothing in ten minutes: it waits for the archive's word | 2 to 30 s |
| can be recomputed | yes | no |

The replica's processor time is measured, and the other's is charged, so the cost rows are rough. A tick of 2 s would give the replica a median of 2 s, for 22% of a core.
Skipping ticks and dropping the archive's word would mend two of its rows, but not time and cost together.
A bulletin only reorders holders, so being recomputable is worth less than those.

## What each change gained

Liars propose in each of their turns, as early as is signed, a list that lacks the newest deaths. 31 auditors, 200 deaths.

| step | median; 99% |
|---|---|
| Proposals are signed up to 500 ms early, to allow for skew. New confirmations bind at once only for a provider that was just listed. | 1.61; 4.0 s |
| No proposal is signed before its turn. An early one had outranked two honest turns. | 0.67; 2.3 s |
| Also, every first confirmation binds at once, until a bulletin has been due for a second | 0.52; 1.6 s |

Without that limit of a second, liars could time the confirmations of providers that honest auditors are divided about, to spoil every honest proposal.
That attack is reasoned and has a unit test; the simulated liars change their reports at random.

Liars that claim to restart in every turn made an auditor count all 40,000 providers again. Counting only the listed ones cut a flood's cost from 6.8% of a core to 2.0%, measured.

## Roofline

Five trips are needed: finding, tally, proposal, signature, certificate. That is 0.5 s, and the healthy median is 0.55 s. Liars' turns add 0.125 s on average, and 1 s at 99% (calculated).
False signatures add 0.3 s, since the proposer must find them, once in each epoch. Liars that sway divided providers keep honest auditors at their limit of one report in 600 ms, and the median rises by 0.9 s.

When 12,000 die together the wait is 3.7 s. Each auditor sends 22 MB, which takes 1.7 s of its line. That is far inside the 60 s allowed, so it was not shortened.
On a line of 5 Mbit/s it would take 35 s (calculated).

## Mistakes

| mistake | how it showed | now |
|---|---|---|
| Bulletins went on once more than `f` auditors were past their restart. | The liars and one honest auditor met that, and the list emptied. | A quorum must be. |
| A restarted auditor's first confirmations counted as changes, so they were not steady. | Liars got an empty list signed. | Its opinions while warming up leave no history. |
| A restored bulletin was not announced, and newcomers cannot check the last roster's. | They ended their warm-up after 2 s, and the list emptied. | The first bulletin is announced at once, and a newcomer goes by its peers' confirmations. |
| Only a difference from the newest known bulletin caused a proposal. | In 5 storms of 1,500, an auditor was left with a liar's bulletin. Clients could have been, for a minute. | Having signed another list is a cause too. |
| Without a quorum, an auditor kept all its conclusions. | Found by reading. After a split, a provider that had recovered was listed again, against promise 8. | It keeps only those that its own finding bears out. |
| Channels were sent before bulk messages. | Found by reading: those 22 MB could have held up a verdict's data. | They go last. |

A wrong guess: waits of 10 to 14 s under swaying liars were blamed on the rule for steadiness. Changing it moved nothing. The first deaths had fallen within the mesh's 30 s of warm-up.

## Reaching older auditors

An older auditor ends the connection on an unknown frame, and leaves the sender of an unknown message unread. So the channels are a second ALPN name, and an older peer is sent nothing new.
Four auditors of `840c2e0` were run as processes, and three upgraded in turn. Verdicts stayed on time, the old one refused no message, and bulletins began with the third.
