# An auditor exited at its start if its disk had filled just after a verdict's head was written

**Found by** an independent test of leads from earlier tests, by a model.

**How it showed.** About one restart in ten on a filling disk ended at once.

**Cause.** `publish.Open` failed if it could not rewrite `v1/latest`.

**Fix.** The head is served from memory, and `Tidy` writes the file later. A mirror, which serves that file, still reports the failure.

**Tests.** `TestAFolderOpensThoughLatestCannotBeWritten` in `internal/publish`.
