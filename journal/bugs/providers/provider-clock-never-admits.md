# A daemon whose clock was an epoch slow could not own up, and was failed

- **Found by** an independent test of clock faults, by a model.
- **Showed:** auditors refused every admission as being for a past epoch, and the provider was failed for two epochs.
- **Cause:** the epoch came from the local clock alone, as it did for job orders.
- **Fix:** an epoch that has a verdict is over, whatever the clock says. If the next verdict is due by the clock, the admission is first offered for that verdict's epoch, since the clock may be fast.
- **Cost:** while a verdict is due or late, each auditor refuses one admission before the right one is sent. A daemon with a slow clock is still refused from the start of an epoch until it has the verdict before.
- **Test:** `TestAnAdmissionNamesTheRunningEpochThoughTheClockIsWrong`.

**A regression,** found by an independent test of the fix, by a model. While a verdict was late, one hung auditor held each admission up for 10 s, since all had to refuse the first epoch. That try now gets 2 s: `TestAHungAuditorHoldsUpNoAdmissionWhileAVerdictIsLate`.
