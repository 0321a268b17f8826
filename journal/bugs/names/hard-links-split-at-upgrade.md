# Hard links that two releases imported came back as separate files

**Found by** an independent test of recent fixes, by a model. Ten files with five names each were restored as twenty.

**Cause.** [The fix for renumbered devices](hard-links-after-reboot.md) sets a bit in the recorded device. Older records lack it, so the numbers differed.

**Fix.** `restore` compares devices without that bit.

**Test.** `TestHardLinksStayOneFileIfAnEarlierReleaseImportedOneOfThem`.
