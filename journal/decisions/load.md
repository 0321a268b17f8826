# At most three reads a run, and contests over the whole epoch

> At most three reads a run in a slot, and contests over the whole epoch.

This replaces the timing in [contests](contests.md).

## Problem

Make-ups and contests waited for the last slot, and could raise a provider's load there 32 times. After a split of eight slots, a provider
with room for three times its plan got eight, and failed.

## The cap

Each auditor has one allowance for each provider and slot: three reads a run, of every kind. Challenges are set aside as the slot opens,
and other reads wait for what is left. No auditor needs to know what the others do. After the same split the provider got 905 requests in a slot where 301 are planned,
and passed. The cap goes by when reads begin, so a few arrive across a slot's edge. At first a challenge that began just after its own slot was charged to
neither, and the history checker saw 95 reads for a plan of 30. It now spends the next slot's allowance.

## Rule 2 under a contest

A provider that drops 1% needs about 8 extra challenges a run against 99 slanderers, and one slot now has room for 2. But contests had
been put last for a reason: an extra challenge that fails ends its run.

| for rule 2, a failed extra challenge | fails on |
|---|---|
| counts | 99 slanderers and 33 honest failures are 44% of runs, against a line of 45%. About 3 in 10 good providers would fail. |
| does not count | An outage of 12% across two slots ends 84% of honest runs, and rule 2 needs 67%. With two extras a slot, only 64% would count. |
| is treated as censoring, as in survival analysis | Liars that cover stay at risk while honest runs drop out. |
| **does not count, and the run goes on with its planned challenges** | Nothing found. Rule 2 sees exactly what it would with no contest, and no format changes. |

The first three were calculated, and not built.

## When to call one

The old bound assumed that every liar not yet heard accuses at once. Applied in slot 2, that contests every provider with a flaw, and a contest
fails most that drop 5%. But a liar that has reported passes has signed them. If it turns in slot 4 it is heard in slot 6, and by then
its passes have taken half of its weight. So only auditors that withhold reports are taken for early accusers.

Providers failed of 1,000, by either rule, from `go test -v -run Contest ./internal/challenge/audit`:

| liars: at once, at cutoff, in slot 8 | drops | no contest | with one | its mean length |
|---|---|---|---|---|
| 99, 0, 0 | 1% | 993 | 1 | 8.1 |
| 0, 99, 0 | 1% | 997 | 2 | 8.1 |
| 80, 0, 19 | 1% | 468 | 0 | 8.0 |
| 0, 70, 29 | 1% | 121 | 1 | 3.7 |
| 60, 0, 0 | 2% | 10 | 0 | 8.0 |
| none | 5% | about 60 | 63 | |

The price of 8 extras where there were 20, in `meshlab attacks`: 99 slanderers fail 91% of providers that drop 2%, where it was 86%, and take 3.3%
of the reward of one that drops 1%, where it was 2.2%. A provider that drops 12% is now contested, since its first failures look like slander. It still fails.
