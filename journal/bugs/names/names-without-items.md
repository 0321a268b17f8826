# `place` skipped files that `archive files` lists

**Found by** an independent test of the archive's commands, by a model.

**How it showed.** After an interrupted `import`, or the steps to start again, `place` made no copies and exited with 0. All 30 new files had none.

**Cause.** `import` writes the manifest before the catalog, and `export` leaves out items with no holder. `place` went by the catalog alone.

**Fix.** `place` lists the current files that the catalog lacks, after it has merged the stored names and with the manifest locked. It does so again if the manifest changes meanwhile. It passes over lines of version 1 whose items were dropped, since the first release left those names behind.

**Cost.** `place` reads the manifest once more, and looks up each file. A `drop` that is killed between its two steps is undone by the next `place`, unless it is run again first.

**Tests.** `TestPlaceListsTheFilesOfAnImportThatNeverSigned`, `TestPlaceDoesNotUndoADropByTheFirstRelease`.
