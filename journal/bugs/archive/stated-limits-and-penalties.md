# Stated limits used up the day's penalties, and did not outlast a pardon

**Found** by an independent test of inspections, by a model, in three forms.

| what happened | cause | fix |
|---|---|---|
| A daemon restated its limit eight times, refused all downloads, and stayed paid. | A stop that named a limit could not use the penalties that are kept for stops. | Any stop can. |
| A daemon raised its limit from 10 to 400 GB, and stayed failed for a day. | The milder limit counts as a penalty, and had to wait. | If it must wait, the old limit is taken away, which is free. |
| A pardon paid 100% where the limit earned 75%. | A conviction erased the limit. | A conviction and a pardon keep it. |

Counting only a cut that grows would have been exact. But a change would then be valid that mirrors of the last release refuse, so it was not done.

**Cost.** Until the new limit can be signed, at most a day, that daemon is paid up to 25% too much. One that raises a limit at which it was still listed keeps the old cut for as long.

**Tests.** `TestStatedLimitsThatUseUpTheDaysPenaltiesKeepNobodyPaidOrUnlisted` and `TestAStatedLimitOutlastsAConvictionAndItsPardon`.
