# A repeated cheat is barred for four times as long each time

## Problem

A conviction barred a provider from jobs for a day, however often it had been convicted. A trial of jobs simulated a provider with 12.5 jobs a day that is honest
for its ten jobs as a newcomer and then always lies. It delivered 12 wrong results for each conviction, and 54% of its results were wrong for good.

## Options

Such a cheat is at large for about 1.8 days each time. These figures are calculated from that.

| bars, in days | convictions in its first year | wrong results |
|---|---|---|
| 1, 1, 1, ... | 130 | 1,560 |
| 1, 2, 4, ... | 9 | 108 |
| **1, 4, 16, 64, 256, 256, ...** | 6 | 72 |
| for good | 1 | 12 |

A bar for good would end the jobs of a volunteer whose memory flipped one bit, and the archive has no way to pardon a bar. So the first bar stays short, and the growth is steep.
Verdicts forget a provider's bars a year after the last, so that rare faults do not add up for ever.

## What counts as again

One bad day can lead to convictions in up to seven verdicts, since each wrong result can be claimed on its own. Counting convictions would turn that day into 256.
So a conviction counts as a further offence only if its job was sent after the last bar had ended. The job's epoch is signed by both client and provider.

## Format

The count lives in the verdict's job terms, in about 12 bytes for each provider that has been barred. The provider's row and the row of a wrong job already had the bar's last epoch,
so the TypeScript verifier, the explorer and clients needed no change. The history checker works each bar out afresh.

A cheat can still leave and join under a new key. That takes an invitation from the archive, and it starts with no data and no score.
