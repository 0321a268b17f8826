# `job batch` could not wait for its last records

**Found by** a review of the documented limits, by a model. **Fixed only with `--wait`.**

**Cause.** A batch stopped following its records with its last job. It also dropped a record in silence once that was too old to hand over.

**Fix.** With `--wait` it follows them until verdicts count them all. With or without it, a record that is given up fails the batch.

Waiting is not the default. It takes two or three epochs, so every script that runs a batch of a few seconds would take hours, and would hang while verdicts are late.
Without it, the last records rest on their three auditors, as that of `job run` does. See [the limit](../../limits/record-outlasts-paid-list.md).

**Tests.** `TestRemindSaysWhenItGivesARecordUp`, and the batch in `e2e/jobs_test.go`.
