# Repair never checked the only layout of a file that nobody placed

**Found** by the developers, while designing the guard against false layouts. An archive that left uploads to its service could take a thief's false layout for a stored file.

**Cause.** Only `place` tested its folder's imports.

**Fix.** `repair` and the service test them too, after packing.

**Cost.** One small read from each holder, once for each import.

**Test.** `TestRepairStoresAnImportThatHasOnlyAFalseLayout`.
