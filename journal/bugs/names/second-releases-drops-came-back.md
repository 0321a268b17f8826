# An import published what the second release had dropped

**Found** in the upgrade notes, which told the operator to take such a file out of its folder first.

**Cause.** The first releases kept no record of a drop in their names, and the conversion looked only there.

**Fix.** The catalog's chain has those drops. The conversion takes each item that a change before the first snapshot dropped, and that is neither listed nor named now, for one that was dropped by its ID.

**Cost.** The conversion reads those changes once. Replaced manifests count towards its limit of 10,000 items. An archive that was converted by an earlier release gains nothing.

**Test.** `TestAnImportLeavesOutWhatTheSecondReleaseDropped`.
