# An undo published a path that the archive had dropped

**Found** by an independent check of a record under faults, by a model. The operator dropped a published path whose bytes had another name. After an undo, anyone could read the path again.

**Cause.** The undo published every path of change N whose item was stored, and spared only whole folders that other keys had unpublished.

**Fix.** It follows other keys' edits of the published names path by path. It also heeds their drops, since a drop leaves no trace in the published names if the thief has already unpublished the path.
Until providers hold the new names, readers are pointed at the earlier ones only if those have no such path.

**Cost.** In that last case the folder is public again only after the next `place`.

**Test.** `TestAnUndoLeavesWhatTheOperatorAloneWouldHave` and `TestAnUndoKeepsAndNamesButDoesNotPublishWhatADropCouldNotSee`, which fail on df57152e.
