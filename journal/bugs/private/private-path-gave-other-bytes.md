# A private path gave other bytes

**Found** by an independent test of clients, by a model. After a folder had moved to another disk, `wget -c` joined two versions of `ward@1/scan`. And `get` of the folder `run@1` gave the first edition of `run`.

**Cause.** Editions were numbered for each absolute path, though members see only its last part. A drop of an index by its ID freed its number too. The reader took the first prefix that fitted.

**Fix.** An import skips every number that a folder of that name has had in the group, and a dropped index always leaves its record. A new folder may not be named like an edition. For an old one, listed names go first.

**Tests.** `TestAnEditionsNumberIsNeverUsedTwice` and `TestNoPathOfAMembersHasTwoMeanings`.
