# A provider's last copies, once unavailable, were never replaced

- **Found by** an independent test of the fixes to losses, by a model.
- **Showed:** a disk died, and its provider's other copies went too. `repair list` said "nothing needs repair" in every epoch, and `release` gave up the item's only real copy.
- **Cause:** an earlier fix spared the unavailable copies of an unverified provider. They are not drawn, so a provider that has no others is never verified. They also counted as good for `release`.
- **Fix:** they are spared only if the verdict is thin as well. Nothing is given up for an unavailable copy.
- **Not taken:** sparing every provider that has runs. Such a provider still has runs, in which nothing is asked.
- **Cost:** a provider that auditors at work cannot verify has its unavailable copies replaced, even if its disk is back.
- **What that left,** as an independent test of the fix showed, by a model: with two of three providers in that state, they made every verdict thin themselves, and 6 of 6 copies were not replaced in nine epochs.
  Under rules 4 the coverage now leaves out an unverified provider whose due copies are all lost or unavailable. If no provider is verified it counts them all, or an epoch that nobody audited could pass for a whole one.
  Repair still waits while verdicts are thin for want of auditors. That is meant: only auditors can tell that a disk is back.
- **Tests:** `TestAnUnavailableCopyIsSparedOnlyByAThinVerdictThatMissedItsProvider`, which replaces a test that pinned the bug, `TestNoCopyIsGivenUpForAnUnavailableOne`, `TestProvidersWithNothingToDrawMakeNoVerdictThin` and `TestTheCoverageLeavesOutOnlyProvidersWithNothingToDraw`.
