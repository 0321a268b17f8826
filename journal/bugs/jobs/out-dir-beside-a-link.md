# `--out-dir ../x` landed beside a link

**Found** by an independent test of jobs, by a model. In a working folder that was entered through a link, a second job added up an older batch's files: 7 for 300.

**Cause.** `filepath.Abs` and `Join` take ".." out as text.

**Fix.** `osfile.RealPath` asks the system. The paths in lines begin at the real folder of the results. A batch of an earlier release, whose folder lies only where the typed path leads, keeps that.

**Test.** `TestABatchsPathsMeanWhatTheyDoToTheShell`, `TestFilesAreSavedAndReadWhereTheShellLooks` and `TestAnEarlierReleasesPathsFromALinkedFolderAreFound`.
