# Two rival changes and one auditor down froze all adoption

**Found by** an independent test of agreement and recovery, by a model.

**How it showed.** One auditor had change k of one chain, and two had k and k+1 of the other. The fourth was down. No change was adopted in 8 verdicts, so the archive could not replace it.

**Cause.** A quorum reached k by number, but nobody named the k that two of them shared. The first auditor gives up its rival only when the other is adopted.

**Still open.** Having the two [amend their seals](bug-adoption-slips.md) to name their k passed the case, but could stop agreement, and was undone. It also did not help where the lone rival was a change that had to wait.

**Test.** `knownbugs/core/rival_freeze.py`, expected to fail.
