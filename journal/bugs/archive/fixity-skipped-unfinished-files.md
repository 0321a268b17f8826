# `fixity` passed over the files of an interrupted import

**Found** by an independent test of the operator's tools, by a model. Three such files were stored and then lost, and `fixity --check --all` exited with 0.

**Cause.** The command left out every version that only an interrupted or overtaken import had read, though those are current.

**Fix.** They get rows.

**Test.** `TestTheFixityReportHasTheFilesOfAnInterruptedImport`.
