# `job batch` hung when its output was a pipe

- **Found by** an independent test of jobs, by a model.
- **Showed:** it printed nothing, and ignored Ctrl-C.
- **Cause:** it opened the pipe to read its earlier results.
- **Fix:** it refuses whatever is not a regular file.
- **Cost:** none.
- **Test:** `TestABatchRefusesAPipe`.
