# A fast clock and an auditor down froze adoption

**Found by** an independent check of clients' records under faults, by a model.

**How it showed.** With one auditor of four down and another a day ahead, eight verdicts passed over a change that all had.

**Cause.** By the fast clock each seal was late, and a late seal names no change for an epoch that has been planned.

**Fix.** Lateness goes by the time at which the mesh plans: the steady clock after a jump, and otherwise the peers' median where this clock is well ahead of that.

**Cost.** None.

**Test.** `TestAFastClockAndAnAuditorDownDelayNoChange`.
