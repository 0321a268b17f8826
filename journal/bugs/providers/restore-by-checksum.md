# A restore that skipped unchanged files and kept no times went unnoticed

**Found by** the author of [an earlier fix](restore-skips-the-stamp.md), a model, from the code.

**How it showed.** A folder is backed up, runs a release without stamps, and is restored with `rsync -r --checksum`. The stamp has not changed, so it is skipped, and the folder is not marked. A quorum of those can sign an epoch again.

**Cause.** Nothing that shows a copy differed between the backup and the folder.

**Fix.** Every earlier release deletes the hidden files in `records` when it starts, before it signs. The auditor now keeps one there that holds its own time of birth. The restore brings it back as a copy, which marks the folder.
That needs no clock, and works if the earlier release published no verdict.

**Not taken.** Marking every folder whose `v1/latest` is younger than its stamp would also mark those that a start had only mended.

**Cost.** One more small file, read at each start and each new stamp.

**What is left.** A backup that an earlier release made, or that leaves out hidden files, has no such file. It is judged as before, like any recent backup from before stamps.

**Test.** `TestARestoreThatRewritesNoUnchangedFileOrTimeIsNoticed`.
