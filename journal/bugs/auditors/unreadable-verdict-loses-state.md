# An unreadable verdict was taken for lost state

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** With one of four auditors down, another restarted, and one read of its latest verdict failed. It fetched the verdict again at once, yet waited for answers from three others. Verdicts stopped, and restarts did not help.

**Cause.** It fell back to the genesis, and took records beyond the open epochs for a loss. It then noted that loss for each epoch that opened, though their records were whole.

**Fix.** The machine is told the first epoch whose records were kept. Only those before it count as forgotten, so the auditor counts itself again once it has caught up.
Notes of real damage are saved at or above that epoch, since the store would drop them below it.

**Cost.** None. If no peer had the verdict, a quorum closed that epoch again, which was [a worse bug](founders-sign-again.md).

**Tests.** `TestAnUnreadableVerdictIsNoLossOfState`, `TestNothingIsSignedInAnEpochWhoseRecordsWereDropped` and `TestDamageThatIsFoundWithoutTheLatestVerdictIsRemembered`.
