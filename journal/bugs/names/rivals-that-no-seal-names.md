# Rival chains that too few seals named froze adoption

**Found by** the author and an independent tester of [an earlier fix](../auditors/rival-freeze.md), both models.

**How it showed.** One of four auditors was down. If the others held three rival chains, nothing was adopted. Nor was it if two held a change that adds an auditor, and the third a rival: that one kept the newcomer out, so no seal named the change.

**Cause.** Auditors learned of other chains only from seals. A seal has just a hash, so it took more than `f` of them.

**Fix.** After a verdict that adopts and favours nothing, an auditor with pending changes reads the others' headers. If at most `f` hold its newest change, a binary search finds the first that so few hold.
It moves to the version with most holders there, or the higher root. The archive has signed each header, so a liar can invent none. It can sway the choice only among chains that at most `f` hold, and only in a tally of a quorum.

**Not taken.** Always following the higher root would let one stray change displace a chain that was delivered.

**Cost.** One small request to each auditor for each such verdict, as while a change is scheduled. Two chains that each have more than `f` holders, and that both wait, are left for the archive to settle.

**Tests.** `TestThreeRivalChainsAndAnAuditorDownFreezeNoAdoption`, `TestARivalAndAnAuditorDownKeepNoNewcomerWaiting` and `TestOnlyAChainThatFewHoldIsGivenUp`. Without the fix the first two adopt nothing in 90 epochs.
