# Two rival changes and one auditor down froze all adoption

**Found by** an independent test of agreement and recovery, by a model.

**How it showed.** One auditor had change k of one chain, and two had k and k+1 of the other. The fourth was down. No change was adopted in 8 verdicts, so the archive could not replace it.

**Cause.** A quorum reached k by number, but nobody named the k that two of them shared. The first auditor gives up its rival only when the other is adopted.

**Fix.** The two now [amend their seals](bug-adoption-slips.md) to name their k. That is adopted, and displaces the rival.

**Cost.** None beyond that of amendments.

**Test.** The rows with a rival chain in `TestAVerdictAdoptsTheNewestChangeThatAQuorumReaches`.
