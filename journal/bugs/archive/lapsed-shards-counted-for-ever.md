# Shards that auditors could not ask for counted for ever

**Found** by an independent test of other testers' leads, by a model. Two holders of 2-of-4 died where auditors had no route. Nothing was rebuilt, and all were said to pass.

**Cause.** A lapsed pass never becomes a failure, and only whole copies had a guard for that.

**Fix.** Such shards count only while the others are above halfway from the threshold to K, or the verdict is thin. `archive status` counts lapsed providers apart.

**Test.** `TestShardsThatNobodyAuditsAreReplacedOnceFewOthersAreLeft` and `TestNoProviderIsSaidToPassWithoutAVerdictForIt`.
