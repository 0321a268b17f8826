# A draft read a rival's files for a change that came back

**Found** by an independent test of the faster scorer, by a model, before any release had it. A seeded comparison scored with a much-used draft and with none, while the catalog went from a change to its rival and back within one epoch.
In at least 17 of 120 chains the draft failed with "catalog file is damaged" or, in one of those, gave another table. It was not seen on real processes.

**Cause.** A version of the catalog opens its files by number when it first reads them. A look-up under the expected change, made after a rival had taken its number, opened the rival's file and kept it.
The draft had begun to keep the adoption that it expected before, and to pass look-ups on to later plans. Both went by the change's root, so they were used again when the change came back.

**Fix.** After it has read under a pending change, the draft checks that the catalog still has it. If not, it drops that adoption and its look-ups.

**Cost.** Up to three requests for a version that is usually loaded, for each batch. It was not timed. A change that comes back is prepared again.

**Test.** `TestPromise3AChangeThatComesBackAfterARivalIsReadAfresh`, which fails without the fix. All 120 chains then agreed.
