# `place` brought back dropped names, and `restore` then failed

**Found by** independent tests of the archive's commands and of a record of requests, by models.

**How it showed.** After `cp -a` or `chown -R` of the archive's folder, `place` undid a `drop`.

**Cause.** The folder's notes on which stored manifests it included went by the manifest's inode and times. Without them the stored manifest was merged again, and nothing recorded a drop.

**Fix.** A drop leaves a line with a revision, so merging any older copy changes nothing. The notes go by the manifest's hash, and name both the old and the new one before a replacement, so neither a move nor a crash voids them. Notes from the last release hold while the time of modification is the same.

**Cost.** A dropped path stays in the manifest, hidden. A drop by an earlier release has no record, so a backup from before it still brings the name back.

**Tests.** `TestEveryEditSurvivesAMergeWithAnOlderCopyWhateverTheClockSays`, `TestAManifestThatWasCutShortDoesNotReplaceTheMeshsNames`.

**Not taken.** Listing the merged heads inside the manifest. A copy that was cut short would keep that claim, and replace the whole one in the mesh.

**A regression,** found by an independent test of the fix, by a model. `restore` merged the stored names into a current folder of the last release that `tar` had moved, and so undid its drops.
It now goes by that release's notes: `TestCatchingUpBringsNoDroppedNameBackToACopiedFolderOfTheLastRelease`. The next `place` still merges them, as that release did.
