# A restore that skipped the stamp gave an epoch two roots

**Found by** an independent test of agreement and restores, by a model.

**How it showed.** All auditors were backed up, and then ran a release without stamps for six verdicts. The backups were put back with `rsync -a --delete`. After a plain `archive submit`, final epochs were signed again.

**Cause.** The earlier release left the stamp alone, so `rsync` skipped it, and it kept its time of birth. It also matched the backup's last verdict. The folder looked untouched.

**Fix.** Every release replaces `v1/latest` at each verdict, so the restore must replace it too, and it is then younger than the stamp. If its time of change is from before its own birth, it is a copy, and the folder is marked.
If not, and the stamp already covers its verdict, the folder counts as one without a stamp. Marking that case too would stop a mesh whose start had only mended the file.

**Cost.** Two more files are opened at a start.

**What is left** holds [only for backups of earlier releases](restore-by-checksum.md). A restore that keeps no times and still skips the stamp, as `rsync -r --checksum` does, is noticed only once its verdict is no longer recent. None is noticed under a clock from before the stamp's birth, or if the earlier release published no verdict.

**Test.** `TestARestoreThatSkipsTheStampIsNoticed`.
