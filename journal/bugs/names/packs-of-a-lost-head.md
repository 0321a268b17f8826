# No message said how to get rid of the packs of a lost head

**Found by** an independent test by a model, as a lead, and confirmed on real processes.

**How it showed.** A head of the names and its packs were lost together, and the head was dropped. Once a verdict had found a pack missing, `place` and `repair` failed every time, and named an ID that no path leads to.

**Cause.** Only a head says which items are its packs, so they stay listed. The message gave no remedy.

**Fix.** For an unreadable item with no imported file, the message names `archive drop` with its ID. The packs are not dropped unasked, since nothing tells them from an item that an inventory listed.

**Cost.** None.

**Test.** `TestALostItemWithNoFileIsReportedWithItsRemedy`.
