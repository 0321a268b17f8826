# One imported file on a hung disk stopped all repair

**Found by** a search for faults that were reported against similar systems, by a model.

**How it showed.** `repair --follow` signed nothing, logged nothing and ignored SIGTERM, although the item was intact at a holder.

**Cause.** Opening and reading the file had no limit, and a round is signed once all its tasks have ended.

**Fix.** A goroutine of its own reads each file, and is left behind after 30 seconds without progress, or 10 minutes if the file is the only source. While any is stuck, holders are asked first, and at 1,024 no more files are opened, since each keeps a thread.

**Cost.** Bytes from imported files are copied once more in memory.

**Tests.** `TestAFileThatHangsIsReadFromItsHolder`, `TestAFileThatHangsCannotKeepACommandFromEnding`.
