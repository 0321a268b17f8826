# A resumed batch counted jobs whose outputs were gone

**Found by** an independent test of the daemon, by a model, from reading the code. **Fixed.**

**Cause.** A resumed batch went by its lines alone, and never looked for the files that they name.

**Fix.** A job whose `output_file` is absent runs again. Any other error in looking for it stops the batch. The file is not read again, since outputs can be of a GiB each.

**Test.** `TestAResumedBatchRunsAJobAgainIfItsOutputIsGone`.
