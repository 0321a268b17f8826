# A provider's last copies, once unavailable, were never replaced

- **Found by** an independent test of the fixes to losses, by a model.
- **Showed:** a disk died, and its provider's other copies went too. `repair list` said "nothing needs repair" in every epoch, and `release` gave up the item's only real copy.
- **Cause:** an earlier fix spared the unavailable copies of an unverified provider. They are not drawn, so a provider that has no others is never verified. They also counted as good for `release`.
- **Fix:** they are spared only if the verdict is thin as well. Nothing is given up for an unavailable copy.
- **Not taken:** sparing every provider that has runs. Such a provider still has runs, in which nothing is asked.
- **Cost:** a provider that auditors at work cannot verify has its unavailable copies replaced, even if its disk is back. The repair still waits while every verdict is thin.
- **Tests:** `TestAnUnavailableCopyIsSparedOnlyByAThinVerdictThatMissedItsProvider`, which replaces a test that pinned the bug, and `TestNoCopyIsGivenUpForAnUnavailableOne`.
