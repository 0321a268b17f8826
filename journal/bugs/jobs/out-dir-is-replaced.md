# `job run` replaced its `--out-dir`

**Found** by an independent test of jobs, by a model. A mount point failed after the job had run, `.` left the shell in a deleted folder, and mode 0700 became 0755.

**Cause.** The files were written beside the folder, and renamed over it.

**Fix.** If the folder exists they are written in a hidden one inside it, and moved up.

**Cost.** A crash between those moves leaves some files beside the hidden folder. A new folder still appears whole.

**Test.** `TestAnEmptyFolderThatGetsFilesIsNotReplaced`.
