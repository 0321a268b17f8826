# After late verdicts, a relay dropped a leaver that auditors still challenged

**Found** as a lead from a reading of the code, by a model, and confirmed by a test in one process with real scoring.

**The lead** was that relays leave out retired rows, though rules 6 still pay leavers. With timely verdicts that is no bug: the relay also takes every provider in a change that is not in force yet (`TestARelayKeepsARetiredProviderWhileItIsChallenged`).

**Cause.** The relay took a verdict's terms for what auditors follow. But they keep to one version of the catalog for a whole epoch, and while verdicts are late that is an old one.
If the verdict that adopts a retirement is over two epochs late, the verdicts that catch up made the relay drop the leaver in the middle of an epoch in which it is challenged. It would then fail, and lose that epoch's pay. No copy was at risk, since a retired provider holds none.

**Fix.** The relay keeps a retired row while the ledger would wait for it: if it has runs, or if the verdict has too few reports to show the auditors' plan.

**Cost.** For the epoch after a verdict with no such reports, a relay forwards for every retired provider that connects, and those count against its limit.

**Test.** `TestARelayKeepsARetiredProviderThatAuditorsChallengeBecauseVerdictsWereLate`. Both of its cases fail without the fix.
