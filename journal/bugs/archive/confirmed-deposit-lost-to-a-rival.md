# A confirmed deposit lost to a rival

**Found** by an independent test of other testers' leads, by a model. `place` exited with 0 at three honest auditors of four. A rival then won, and the deposit was gone in silence. In a variant the rival dropped the only other name of the same bytes, and the deposit came back with no holder.

**Cause.** An auditor chose a rival, downloaded it, and moved without counting again, although its own change had reached a quorum meanwhile. And a quorum is no guarantee if an auditor lies.

**Fix.** The auditor counts again after the download. `place` succeeds only once its change [is final](../../decisions/when-a-deposit-is-final.md), so it still has the files if it must sign again. It also fails while an `import --as` of its folder is overtaken.

**Cost.** See the decision. An auditor that moves asks the roster twice.

**Tests.** `TestAnAuditorKeepsAChangeThatReachesAQuorumWhileItDownloadsARival`, `TestAChangeIsFinalOnlyWithEveryAuditorOrAVerdict` and `TestPlaceDoesNotSucceedOnAQuorumAlone`.
