# `place` beside `retire` reported copies that were never listed

**Found by** an independent test of the archive's commands, by a model.

**How it showed.** `place` printed "Made 200 copies" and exited with 0, while 50 files had no holder and could not be restored.

**Cause.** The report counted uploads. Signing left out those at a provider that had been retired since, and nothing planned them again.

**Fix.** `place`, `move` and `repair` each state a goal, and `Archive.reach` looks at the newest signed catalog after every pass until nothing is short or a pass makes no copy. The report counts what was signed. A copy that the verdict knows to be gone no longer counts for `place`, and `place` exits with 3 if `--max-bytes` leaves items short.

**Cost.** One more scan of the catalog after a pass that made copies. A script that runs `place --max-bytes` must accept 3.

**Tests.** `TestCopiesSentToAProviderThatIsRetiredMeanwhileAreMadeAgain`, `TestPlaceFailsIfItsOnlyProviderIsRetiredMeanwhile`, `TestPlaceCountsNoCopyThatIsKnownToBeGone`, `TestPlaceCoversFilesAndNamesThatAreImportedMeanwhile`.

**Not taken.** Remembering which items failed, so as to skip them in later passes: that set can have millions. A pass is instead the last if just as many are short as it gave reasons for, and some failed.
