# Spare reads lengthen a contest

> Spare reads lengthen a contest, and what the cap on load still costs.

## Problem

The [cap on load](load.md) cut a contest from 20 challenges to about 8, the least that saves a provider which drops 1%. Two rows of `meshlab attacks` got worse.
Slander costs pay in proportion to the liars' failures over all challenges, so fewer extra ones dilute it less.

## Choice

A contest is owed the same challenges as before. Beyond those it takes both spare reads of each slot, up to `contest_extra`, within 2% of the plan
and only where no loss is being looked for. So a few slandered providers get long contests, and a bad day's 8,000 add little load.

With `--case-epochs 0 --epochs 20 --seed 850681828`, which assumes that the 2% suffice:

| | first release | 8 extra | now |
|---|---|---|---|
| 99 liars: slandered providers failed that drop 2% | 85.6% | 90.6% | 85.9% |
| the same, if the liars report at cutoff | 86.3% | 93.7% | 87.4% |
| pay lost by one that drops 1% | 2.2% | 3.3% | 2.8% |
| the same with 60 liars | 1.8% | not measured | 2.5% |
| pay lost by a perfect provider, with 99 and 60 liars | 4.7%, 2.4% | 4.7% with 99 | 4.7%, 2.4% |

**The rows on pay are still worse than at first.** No report is heard before the third slot, so the cap leaves 16 extra challenges at most.

| to get the rest | why not |
|---|---|
| contest from the first slot whoever was contested in the last epoch | Crashed auditors look like withholders, so every flawed provider would stay at three times its plan. A contest also fails most that drop 5%, and would then call the next. |
| weigh extra challenges more in the score | Slanderers then report their failures on those: 4.1% by calculation. |

Neither was built. A slandered provider that drops 1% loses less than a perfect one, or about the same.
