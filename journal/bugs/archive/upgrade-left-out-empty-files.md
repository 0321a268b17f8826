# After an upgrade, imports left out all empty files

**Found** by an independent test of the operator's tools, by a model. The fifth release had dropped a folder with the archive's only empty file. After the upgrade every import left out all empty files, with exit code 0.

**Cause.** The converter counts each item that an old drop took away as dropped by its ID, and all empty files are one item.

**Fix.** The empty item does not count in the converter's snapshot. That is decided when the history is read, so it also mends archives that are converted already. Their next import adds the files.

**Test.** `TestAnEarlierReleasesDropOfAnEmptyFileKeepsNoOtherOut`.
