# One liar kept a restarted auditor from catching up

**Found by** an independent test with lying auditors, by a model. The liar claimed a verdict far ahead, and sent one unsigned handover every 8 s. The honest auditor followed it, though two peers served the true verdict, and a mesh of four stopped.

**Cause.** The auditor took itself out of the roster before the pool computed `f`, which was then one too small. So `f` liars counted as too many for all to be lying, and the search dropped its time limits.
`recover` had the opposite mistake: it joined two rosters, and counted an auditor twice.

**Fix.** The pool gets whole rosters, counts each URL once, and itself leaves out the auditor's own seat. A catch-up that has a newer verdict gives every other walk 10 s more, however few servers have answered.
A deadline for the whole catch-up was not built: with no verdict in hand, it would end the only honest walk on a slow line, again and again.

**Cost.** An auditor of 4, 7 or 301 hears one more server. A long catch-up may take two searches.

**Tests.** `TestALiarCannotHoldACatchUpThatHasAVerdict` and `TestAnAuditorCountsOnceTowardsThoseThatMayLie` each took 22 hours of virtual time before. `TestAnAuditorsOwnSeatCountsTowardsThoseThatMayLie` covers the seat.
