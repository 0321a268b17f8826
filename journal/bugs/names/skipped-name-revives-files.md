# Files came back after a pipe, socket or key had taken their name

**Found by** an independent test of backup and restore, by a model.

**How it showed.** `import` skipped the newcomer and exited with 0, and `restore` gave the old files.

**Cause.** What was skipped on purpose counted as unreadable, and nothing unreadable is marked as deleted.

**Fix.** It counts as seen, so what had its name is marked. A file that is refused still keeps its old version, since that import exits with 1.

**Test.** `TestWhatHadTheNameOfSomethingSkippedIsDeleted`.
