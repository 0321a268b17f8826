# `restore` of a deleted folder mixed old files into a newer subfolder

**Problem.** In an independent test by a model, `out` was deleted and its parent imported. Then `out/set` was made again and imported by itself. `restore out` gave `out/set` with both its old and its new files, and said nothing.

**Cause.** `restore` of a deleted folder brought back every path that was deleted together with it, even below a folder that a later import had found.

**Fix.** Below a folder that is not deleted, `restore` leaves out every deleted path.

**Test.** `TestAFolderThatIsImportedAnewInsideADeletedOneGetsNoOldFiles`.
