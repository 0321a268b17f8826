# A new payee got the pay of the present epoch

**Found by** two independent tests, of volunteers' requests and of a record with wrong clocks, by models. A payee that had been asked for and taken back was listed at once the next time. So was any new payee if the service's clock was slow.

**Cause.** The wait was timed from the first request, by the service's clock. That request's entry outlived its being taken back, and a slow clock dated it before the last verdict.

**Fix.** Any answered request that names a payee removes the key's entries. A request is never dated before the end of the last verdict's epoch.

A slow clock together with a late verdict still shortens the wait, since the service then has no sign that the next epoch has begun: `TestKnownBugASlowClockAndALateVerdictShortenAPayeesWait`.

**Cost.** None.

**Tests.** `TestAPayeeThatWasTakenBackWaitsAgain`, `TestAPayeeWaitsForAVerdictThoughTheClockIsSlow`.
