# `drop PATH` on an old manifest destroyed an item that had another name in the mesh

**Found by** an independent test of the archive's commands, by a model.

**How it showed.** A backup of the archive's folder was put back, and `recover` got the catalog but not the names. `drop` of a path then took the item away, though a later import had given it a second name.

**Cause.** `Drop` judged by the local manifest, and never asked whether the catalog listed a stored manifest that it did not include.

**Fix.** `drop` first merges such manifests, and refuses if one cannot be read. The ID of the unreadable head may still be dropped, which gives those names up.

**Cost.** `drop` waits for the holders of names that the folder lacks. It also reads the catalog's items and hashes the manifest.

**Tests.** `TestNothingIsDroppedWhileTheMeshHasNamesThatTheFolderLacks`, `TestAFileThatLooksLikeAHeadIsNotTakenForMissingNames`.
