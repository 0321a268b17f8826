# `import` missed a file written through a memory mapping

**Found by** an independent test of the archive's commands, by a model.

**How it showed.** A program wrote to a mapped file before and after an import. The next import did not read it, and `restore` gave the earlier bytes.

**Cause.** A write to a page that is already dirty moves none of the file's times, so its stamp stayed the same.

**Fix.** A file that is hashed within 15 minutes of its last modification is marked, and hashed again by the next import. By then its pages were written back, and a further write moves the times. Lines of version 2 are judged by their time of import. On tmpfs pages are never written back, so files there are read by every import.

**Cost.** A file that was fresh at one import is read at the next too.

**Tests.** `TestAFileIsHashedAgainUntilItHasSettled`, `TestAWriteThroughAMappingIsFoundOnTmpfs`.

**Not taken.** Syncing each file before hashing it, which costs a flush of the disk for each.
