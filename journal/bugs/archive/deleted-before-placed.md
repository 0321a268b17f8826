# A file that was deleted before it was placed failed every `place` and `repair`

**Found by** an independent test of backup and restore, by a model.

**How it showed.** Both failed until the file was dropped, even after an import had marked it as deleted.

**Cause.** A deleted version is still current, and only earlier versions were excused for never having had a copy.

**Fix.** A deleted one is excused too, and counted in the report. If the file is back, it is uploaded.

**Test.** `TestAFileThatWasDeletedBeforeItsPlacingFailsPlaceOnlyUntilTheNextImport`.
