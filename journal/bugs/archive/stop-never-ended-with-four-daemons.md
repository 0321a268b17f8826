# A stop never ended in a mesh of four daemons

**Found** by an independent test of inspections, by a model. A daemon that had used up its limit stayed failed after the limit was lifted, though it passed every test.

**Cause.** A stopped daemon is no witness, and three counted as too few. So its score for serving strangers was never asked again, and the stop waited for that score.

**Fix.** Witnesses are counted without the provider under test. While there are too few, the service's own downloads lower that score too.

**Tests.** `TestThreeOtherDaemonsAreEnoughWitnessesForAStoppedOne` and `TestAStopByWitnessesEndsByTheArchivesDownloadsOnceThereAreNone`.
