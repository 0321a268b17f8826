# Pass or fail: contests, rule 2 and rewards

> How contests, rule 2 and rewards fit around the 10% line. *Partly superseded by [rules-3](rules-3.md) and [load](load.md).*

Rule 1 keeps promise 4 by construction, and a test compares it with a brute force over every choice of auditors to
disbelieve. What needed deciding was how contests, rule 2 and scores fit around it. Figures are from `meshlab attacks`,
with 300 auditors and generated reports.

## Failures in a contest do not count for rule 2

With 20 extra challenges, 45% of honest runs to a provider that drops 2% end in failure. With 60 slanderers that makes 169
of 300, and rule 2 would fail the very provider that the contest was meant to save. So those failures are exempt.

That settles when contests may happen. Spread over the epoch, they would ease the load, but a provider could then fail one
exempt challenge from each auditor, end every run under 10%, and go offline for the rest. Contests are therefore in the last
slot only. We reasoned this out and did not build the spread version.

## A contest can hurt

We assumed that more challenges could only help a provider near the line. The first table said otherwise:

| provider | no contests | first trigger | tighter trigger |
|---|---|---|---|
| drops 1%, 99 slanderers | over 90% failed | 0% | 0.03% |
| drops 2%, 60 slanderers | | 0% | 0.01% |
| drops 5%, nobody lies | 7% | **81%** | 6.8% |

Rule 1 believes the 201 least favourable auditors. In a contest four in five runs to a 5% dropper end in failure, so all 201
have one. The first trigger assumed that two in five failures seen so far were honest and that more liars were to come, which
covered the 5% dropper. The tighter one allows only for the honest failures of a 1% dropper, plus three standard deviations.

Scoring cannot undo a contest that hurt, since promise 4 covers every honest challenge in the input set. When many auditors
are missing, the trigger must assume that they will accuse, and the 5% dropper is back at 82%.

## Made-up contests

A liar can claim 30 passes where an honest run has 10. Rule 1 leaves those out first. A score would not, so it counts extra
passes only when more than `f` auditors report some. Capping every run at 10 passes was simpler, but real contests dilute
slander: a slandered 1% dropper loses 1.9% of its score, against 4.7% for a perfect provider that gets no contest.

## Rewards

With no jobs in an epoch, the job part stays unallocated. Folding it into storage would make every provider's pay drop by a
fifth when a single job appears.

## Splitting

Splitting gains nothing for a provider that passes. It does pay just over the line, where more runs give a sharper verdict.
We first thought that the only cure was to judge large providers on as few runs as small ones, which ignores honest challenges
and so breaks promise 4. That was wrong: pay can have a memory that standing lacks. With 99 liars, as parts of full pay:

| provider | as one | under 20 names | if a failure cost 8 epochs' pay: as one | under 20 names |
|---|---|---|---|---|
| drops 3% | 97% | 97% | 97% | 97% |
| drops 5% | 95% | 88% | 95% | 53% |
| drops 5.5% | 94% | 62% | 91% | 4% |
| drops 6% | 4% | 26% | 0% | 0% |
| drops 10%, covered | 43% | 46% | 0% | 0.6% |
| drops 10%, all on the same bytes | 0% | 90% | 0% | 90% |

So probation all but ends the gain from luck. We left it out because of the last row, which we had not thought to measure.
Whoever splits on purpose can put its failures on a few names, and the others are then perfect providers that no rule can
single out. Probation would not touch that. It would fall on small flaky providers, on every reboot, and eightfold on each
unjust failure.

Tapering pay towards the line has no room, by calculation. A slandered 1% dropper must keep its pay with 39% of its runs ended,
rule 2 pays nothing from 45%, and a piece's share of ended runs varies by 3 points.

The command used to print this miss and still exit with 0. It now fails unless told `--allow-limits`.
