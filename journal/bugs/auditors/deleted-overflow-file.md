# A deleted overflow file was taken for one that was never written

**Found by** a model that read [the fix for mapped batches](mapped-file-sigbus.md).

**How it showed.** In a test of one auditor, the files in `records/overflow` were deleted. It reported no trouble, and no longer served a batch that was still in its log.

**Cause.** Peers ask for keys that were never stored, so a missing file could not count as an error.

**A wrong guess.** We feared a verdict from missing inputs. A set is built only from all of its parts, and `TestAValueThatTheOverflowLosesIsFetchedAgain` already showed that. A shortened file already gave an error.

**Fix.** The auditor keeps eight bytes of a secret hash of each stored key. A missing file is then a failed read, and a new session writes the files again from the log.

**Cost.** Nothing until a shedding. Then, by arithmetic, up to about 35 bytes of memory for each file, or 35 kB for a value that has 7 MB in files.
Counting the files after each miss would need no memory, but peers could then make the auditor list the folder at will.

**Tests.** `TestBatchesAreServedAgainAfterTheirFilesAreDeleted`, and two rows of `TestAPageThatTheDiskLosesIsAnErrorAndNotACrash`. Both failed before the fix.
