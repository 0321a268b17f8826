# `move` and `repair` gave up copies by a late verdict

**Superseded** by [One planner, and one test for every release](../../decisions/one-planner.md).

- **Found by** a reading of the fix to `release`, by a model.
- **Showed:** with verdicts late or out of reach, `move` released an item's only copy for one at a provider that only unseen verdicts may fail. `repair` and `place` did the same with a copy that the late verdict called gone.
- **Cause:** a confirmed upload was taken as reason enough to release the old copy.
- **Fix:** by a late verdict, or with none when one is due, they add copies and release none. `superseded.json` notes which copies have been replaced. A run by a verdict that is on time releases those, by the test that `release` uses, and forgets the ones that it finds serving and has no reason to release.
- **A first attempt** took a thin verdict that missed the new holder for one that failed it. On real processes the first verdict after the outage was thin, and each item was copied twice. Now the release waits.
- **Rejected:** adding copies with no note. An item is restored to as many copies as it lists, so every pass would add one more, for good. Refusing to copy would stop repair when it is needed most.
- **Cost:** `move` and `repair` exit with 1 while verdicts are late, as they always do if the archive's clock is an epoch ahead; `release --force` finishes a move. The old copy is paid for longer. The note is held in memory and written whole with each change. If it is lost, or a `place` or `repair` comes between the two runs of a `move`, an item ends with one copy more.
- **Not changed:** a pass goes by the verdict that it began with, however long it takes.
- **Still open,** from a reading of the fix by a model, with no fix tried: by a thin verdict that is on time, `move` releases at once (`TestKnownBugMoveReleasesAnOnlyCopyByAThinVerdict`). And a verdict that has the new holder unproven ends the note, so the move never finishes by itself (`TestKnownBugALateMoveToAnUnprovenProviderDoesNotFinish`).
- **Tests:** `TestByALateVerdictCopiesAreAddedOnceAndReleasedLater`, `TestASupersededCopyStaysIfUnseenVerdictsFailedItsReplacement`, `TestMoveReleasesNothingByALateVerdictOrWithoutOne`, and the others in `superseded_test.go`.
