# Python called different files equal

**Found** by an independent test of jobs, by a model. `filecmp.dircmp` named none of three changed files, and two providers confirmed it. `linecache` and imports went stale after a write, and `zipfile` refused the date 1970.

**Cause.** Every file had the time 0, and programs take equal size and time for equal contents.

**Fix.** A new field of the manifest starts the clock in 2000 and gives each file a time of its own, which each change moves. See [the decision](../../decisions/times-on-job-files.md).

**Cost.** It needs rules 8, and daemons of earlier releases refuse such jobs. A batch that began earlier goes on without it, with a warning.

**Test.** `TestNoTwoFilesShareATimeAndEachChangeMovesOne`, `TestNoDaemonSignsADatedJobWhileAuditorsMayBeUnableToReadIt` and `TestPythonAnswersAsItDoesNatively`.
