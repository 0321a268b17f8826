# `--file` dropped empty folders

**Found** by an independent test of jobs, by a model. A script counted 2 samples for 4.

**Cause.** A manifest could list only files.

**Fix.** A new field lists the empty folders.

**Cost.** It needs rules 8. A job's output still has no empty folders.

**Test.** `TestOnlyTheEmptyFoldersOfAMountAreListed` and `TestNoTwoFilesShareATimeAndEachChangeMovesOne`.
