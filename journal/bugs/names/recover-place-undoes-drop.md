# After `recover`, `place` listed a dropped file again

**Found by** an independent test of the fixes to the archive's commands, by a model.

**How it showed.** A drop was delivered while no provider could take the new names. The folder was then recovered, and `place` uploaded the file again.

**Cause.** `place` lists every current name that the catalog lacks, taking it for an interrupted import.

**Fix.** A line's revision rises with the catalog. A name whose item was dropped by a later change is not listed. `place` fails, and asks for it to be imported again or dropped.

**Cost.** While some names are unlisted, `place` reads the changes back, and holds those IDs in memory.

**Tests.** `TestPlaceUndoesNoDropThatTheManifestLacksButListsALaterImport`.

**A regression,** found by an independent test of the fix, by a model. The first fix took such a name away. But an out-of-date folder's new import has an old revision too, and nothing tells the two apart.
