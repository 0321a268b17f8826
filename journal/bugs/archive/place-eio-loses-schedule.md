# One failed sync during `place` called off scheduled parameters

**Found by** an independent search for ways to lose data, by a model.

**How it showed.** After EIO on a folder of the catalog, `place` spoke only of the names, and the schedule was gone for good.

**Cause.** The change was on disk although its commit had failed. The process kept the folder and its old version, by which the note of the owed schedule was void, and deleted the note.

**Fix.** A commit that fails gives up the folder, so the next change reads it afresh.

**Cost.** None.

**Tests.** `TestACommitThatFailsButLandsCallsOffNoSchedule`.
