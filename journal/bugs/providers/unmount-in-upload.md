# A bare mount point passed for the store, so confirmed uploads vanished and intact copies were admitted lost

**Found by** an independent test of providers and connectors, by a model. The project's own notes had the case of a daemon with no notes.

**How it showed.** A disk was detached during `archive place`, or `provider hash` ran while it was away. The daemon then said 404 for all 32 old copies, admitted
them, and confirmed uploads that were gone once the disk was back.

**Cause.** Any two-letter folder under `v1/items` counted as proof of a store, and both the failed upload and `hash` made one under the mount point.

**Fix.** A store has a random identity, which the daemon notes on another disk. It must match before and after each upload, and before a copy is called
missing or damaged. A store of an earlier release gains one only if it has an item. Installing makes no parent folders. `hash` remembers in its progress
file that it has filled a store at that path, and does not begin another there. For a daemon with neither notes nor a verdict, the uploader says
whether its catalog lists copies there.

**Cost.** Two small files are read twice for each upload, and once for each read that fails. A store that is wiped and filled anew needs `accept-loss`.
A daemon that has lost its notes takes any store with an identity for its own.

**Tests.** `TestADiskThatGoesDuringAnUploadLeavesNoStoreBehind`, `TestHashingMakesNoStoreOfABareMountPoint`,
`TestAStoreOfAnEarlierReleaseGainsAnIdentityOnlyWhereItsItemsAre`, `TestWithoutNotesTheSendersCatalogShowsThatAnEmptyStoreIsNotNew`,
and in `internal/archive`, `TestAnEmptyFolderGetsNoUploadsInThePlaceOfAStoreWithCopies`.

**Not taken.** Giving the identity at start-up would mark a bare mount point, so it is given at the first upload. A note beside the key would not help in a
container, where that is mounted read-only.

**A regression,** found by an independent test of the fix, by a model. A store whose last large item an earlier `prune` had freed had an empty `v1/trees`, which passed for a bare mount point.
That is now so only if some item needs a tree: `TestAStoreOfAnEarlierReleaseNeedsNoTreesForSmallItems`. Tree files that are all deleted by hand still need `accept-loss`, since nothing tells that from a missing disk.

**A second find,** by the same test. A daemon without notes took a store that `hash` had begun on the bare mount point. It now refuses one that was made after it found the place empty while the mesh audited copies there:
`TestAStoreThatIsBegunWhereTheMeshExpectsCopiesIsNotTheOne`. A first attempt refused every store that had begun empty, and so the right one too: `TestADaemonWithoutNotesTakesItsStoreWhenTheDiskComesLate`.

**What cannot be told.** If the daemon has no notes and starts only after that run of `hash`, and the run's progress file is gone too, all that it sees is the same as after a disk was replaced and hashed anew. There the copies are lost, and must be admitted.

**A regression** of that second fix, found by an independent test of the fix, by a model. A provider that started its daemon on a new machine, and then ran `hash`, stayed unready. Such a store is now taken once it has every copy that is due: `TestAStoreThatIsBegunLateIsTakenOnceItHasEveryCopy`.
