# A kill just after damaged records were set aside hid the loss

**Found by** a model that read the fixes to recovery. It was confirmed by a test of the store, and not on real processes.

**How it showed.** The start after the kill found a short but sound log. The auditor then counted itself, and could vote against a vote that it had forgotten, unless a peer showed it that vote.

**Cause.** Opening the log removed the damage, and the note of the loss came only with the machine's first records. In between, the fact was only in memory.

**Fix.** The store writes an empty file, `records/loss`, before it moves anything. It reports damage while that file is there, and removes it after the next commit that has records. The flag in memory is gone.

**Cost.** One more sync when damage is found. After such a kill, the auditor's own batches from behind the damage are not salvaged again.

**Test.** `TestDamageIsReportedUntilRecordsFollowIt`.
