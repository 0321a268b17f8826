# `place` counted holders that it had never read

**Found** by an independent test of other testers' leads, by a model. A stolen depositor's key listed false holders for a private import, and `place` uploaded nothing. A file that was brought back kept a part whose holders had died. Both exited with 0.

**Cause.** A listed copy counted on the catalog's word. A stripe counted if the folder had ever read it, even before a drop.

**Fix.** The last test of `place` reads the end of each copy and shard that the same command has not uploaded, and counts only those that answer. Copies are then made again, and a coded file gets a new stripe.

Adding the new holders to the listed stripe was considered. It can give one home two shards, and does nothing for a file whose whole layout is still listed.

**Cost.** One small read for each copy of a file whose bytes were stored already, and N for each stripe. The first `place` after an import of inventoried files asks for each of their copies once.

**Test.** `TestPlaceCountsNoHolderThatDoesNotAnswerIt`, `TestPlaceFailsIfTheOnlyListedHoldersAreDown` and `TestAFileThatIsBroughtBackRestsOnNoDeadStripe`. `TestPlaceReadsThroughAnotherFoldersLayoutOnceAndOnlyProbesTheHoldersOfKnownOnes`, under an earlier name, allowed no read of a known stripe, and now asks for exactly one from each holder.
