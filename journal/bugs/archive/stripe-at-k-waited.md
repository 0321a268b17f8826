# A stripe with no spare shard was left for three days

**Found** by an independent trial of a newcomer's week, by a model. 4,847 files stood at a margin of 0, and `repair list` said that nothing needed repair. `repair status` named none of them.

**Cause.** A dead holder counted as present for 72 epochs, however few were served. The lists had only the stripes that were due or unreadable.

**Fix.** A stripe stops waiting once the holders that are up are down to K and a sixteenth of its spare shards. The service also counts the shards between verdicts, when a bulletin changes who is down or a rebuild may have failed. Both commands list a stripe at K with the holders that are down, and exit with 3.

The tester proposed a short patience from halfway to K, 48 of 80. A dark day leaves most stripes of 32-of-80 below that, so it would rebuild most of the archive.

**Cost.** A dark day at night rebuilds the worst stripes: about a tenth of them, by a rough calculation. The further counts take at most a twentieth of the service's time. The simulated year does not have this rule.

**Test.** `TestAStripeWithNoShardToSpareWaitsForNoHolder` and `TestStripesAreSurveyedAgainForABulletinAndAfterARebuildThatMayHaveFailed`.
