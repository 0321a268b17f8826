# One late round of pings left passes unverified

**Found by** the history checker, on twelve machines: see [late-auditors](../../decisions/late-auditors.md). **It is fixed in part.**

**How it showed.** `reachable-are-judged` broke in `machines.yaml`, with 30 ms of delay each way and three clocks of nine wrong.

**On one machine.** We ran that scenario unchanged, on a scratch build. A relay held every packet for 30 ms. Three auditors' clocks, and then six, jumped 30 days through the clock's seam. Each broken link was logged.

| run | cores | links broken | rounds that only the fix kept | `reachable-are-judged` broke in |
|---|---|---|---|---|
| before | 4 | 1,545 | | 205 of 301 |
| after | 5 | 496 | 237 | 70 of 327 |
| after, with time and delay stretched twofold | 5 | 187 | 76 | 57 of 290 |

The first two are not comparable: the cores differ, and so do the paths of reads. Both overloaded the providers' proxies in bursts, which failed good providers. Their breaks include those of the staged splits. The third failed no good provider, and verified the epochs in which three clocks were wrong. It still broke the rule, first in epoch 4, where no clock was wrong.

**Cause.** Wrong clocks break no other auditor's link. They only leave six auditors where six are needed, so that one late round at any of them decides. The rounds were late since the round trip took 60 of the 160 ms allowed,
and bursts of work took the rest. We cannot tell which burst it was on the twelve machines.

Part of that lateness was a bug. Answers were counted when auditing next took a step, and the round failed if *that* was after the tolerance. So the round trip, the wait between two counts and the step's own lateness all shared one tolerance.

**Fix.** Answers are timed as they arrive. That is the rule as the manual gave it, and it looks at no read. In the second run it kept a third of the rounds that would have broken a link. It costs 1 KB for each peer.

**What remains.** A round that really is late voids about one time to answer of reads. Where that is over a tenth of an epoch, and no auditor is spare, passes are unverified and their pay is held. No standing is wrong.

**A failed attempt: stopping the time to answer.** We built it for the audit rig. Reads waited 2.5 times as long, except in the last slot. One that overlapped a short break counted, and had twice the break's length extra, as TCP's resending needs.
With one-minute epochs, 5 s to answer, and a cut of 2 s every 20 s:

| provider | today | with the attempt |
|---|---|---|
| perfect | unverified | verified |
| drops 12% | 12.0% failures | 11.7% |
| answers 12% after 6 s, which is no answer | 12.0% (played as silence) | **7.9%** |

A late answer beside a break may be the provider's fault or the cut's, and the auditor sees the same. So the attempt takes a provider under promise 4's line, though rule 2 still failed this one.
It also signed the last slot too late to be sure of acknowledgements, and broke a seed of the audit simulation. We dropped it.

Two other ways were only thought through. Asking the void reads again within their slot gives a provider a second try at the same range, and adds a burst just when the processor is short.
Counting a void pass as attendance, but not towards the rate, looks sound, and needs a new field in the batch.

**Tests.** `TestAnswersThatCameInTimeCountAtAStepThatIsALittleLate` and `TestAnAnswerIsTimedAsItArrives`. The remainder is `TestKnownBugOneLateRoundUnverifiesAMinuteWhenNoAuditorIsSpare`.
