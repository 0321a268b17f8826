# A new payee got the pay of the present epoch

**Found by** two independent tests, of volunteers' requests and of a record with wrong clocks, by models. A payee that had been asked for and taken back was listed at once the next time. So was any new payee if the service's clock was slow.

**Cause.** The wait was timed from the first request, by the service's clock. That request's entry outlived its being taken back, and a slow clock dated it before the last verdict.

**Fix.** Any answered request that names a payee removes the key's entries. A request is never dated before the end of the last verdict's epoch.

A slow clock together with a late verdict still shortened the wait. The service already learns the median of a quorum's clocks before each batch, so it now dates the request by that. The request's own number was no option, since a thief chooses it.
Differences of under a minute were at first taken for none, so a request in an epoch's first minute could still count for the epoch before.
The wait needs only an upper bound. The auditors answer after the request has come, so their median date plus the second that it is cut to is one.

**Cost.** A request in an epoch's last second can wait for one more verdict.

**Tests.** `TestAPayeeThatWasTakenBackWaitsAgain`, `TestAPayeeWaitsForAVerdictThoughTheClockIsSlow`, `TestASlowClockAndALateVerdictDoNotShortenAPayeesWait`, `TestAPayeeWaitsForTheEpochThatTheAuditorsHaveBegun`, `TestAClockThatIsSlowByUnderAMinuteDoesNotShortenAPayeesWait`.
