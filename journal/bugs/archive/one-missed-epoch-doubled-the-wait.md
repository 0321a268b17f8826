# One missed epoch doubled the wait of a conversion

- **Found by** an [independent record](../../runs/stripes-under-faults.md#the-real-wait-again) of 100 daemons with epochs of 50 s, by a model. Inspections' pauses left about seven of them unverified in each epoch.
- **Cause:** passed epochs were counted only from 18, 36, 72 or 144 epochs back. So a holder with 17 of 18 counted at 36, and a stripe needs 72 of its 80 holders.
- **Fix:** they are also counted from 24 back. A copy still needs its 18 passed epochs. The service reads one more old verdict in each epoch.
- **Not chosen:** every epoch from 18 to 36 back, which would read 18 verdicts, and search the changes as often.
- **Test:** `TestAFewMissedEpochsDoNotDoubleTheWaitForAudits`.
