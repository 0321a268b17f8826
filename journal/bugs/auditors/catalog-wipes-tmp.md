# `verify --catalog` and `mirror` deleted other programs' files in `tmp`

- **Found by** an independent test of the clients, by a model.
- **Showed:** given a folder that had a `tmp` of its own, they deleted every file there that was an hour old, with exit 0.
- **Cause:** the sweep for files left by a crash matched any name.
- **Fix:** staged files have a name of their own, and only those are swept.
- **Cost:** files that a crash of an earlier release left in `catalog/tmp` stay until they are deleted by hand.
- **Test:** `TestVerifyLeavesOtherProgramsTemporaryFiles`.
