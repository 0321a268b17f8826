# After a full disk, `job batch` could never resume

**Found by** an independent test of jobs, by a model.

**How it showed.** In 4 of 40 tries on ext4, every later run exited with 1 at a line that was not JSON.

**Cause.** A short write left half a line, and the disk then took another job's result right behind it. Only an unfinished last line is mended.

**Fix.** After a failed write, nothing more is written.

**Cost.** Jobs that end after it run again.

**Test.** `TestNoResultIsWrittenBehindOneThatFailed`.
