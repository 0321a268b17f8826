# A daemon that moved back stayed unlisted if it started before its network

**Found by** an independent test of the volunteers' commands, by a model. The verdicts kept the address of a machine that was off.

**Cause.** A daemon may replace another's address for three verdicts after its first. With no network, its first was the old one that it had recorded, so that time was over before it began.

**Fix.** If the first verdict is overdue, it counts from the second. It does so only once, since a fast clock finds every verdict overdue.

**Cost.** With a fast clock, a daemon may replace an address for one more verdict.

**Test.** `TestADaemonThatMovedBackAsksThoughItStartedWithAnOldVerdict`.
