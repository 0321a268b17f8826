# A test of `release` ran a whole move inside a probe with a fixed time limit

**Found** when `TestReleaseReadsAnotherCopyIfTheOneThatItReadIsMovedMeanwhile` failed under load before a release.

**Cause.** The test moved the copy during the provider's first GET. That was the question for its store's ID, which gives up after 10 s, and not the read that the test's name speaks of. A sleep of 12 s there made it fail at once.

**Fix.** The move now runs during the first read of the copy, and that read may take an hour. The test asserts the same, and passed with a sleep of 25 s in the move.
