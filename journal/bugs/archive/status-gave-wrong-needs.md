# `archive status` gave the wrong needs

**Found** by three independent tests, by models. A file with every copy released was "being placed". A depositor's ordinary ingest called for a person. With the auditors down the command exited with 1, and its advice named no auditor.

**Cause.** An item with no holder was taken for a new one. The service tried to pack files that only the depositor could read. The command insisted on a verdict.

**Fix.** The status looks in the chain for whether such an item has had a holder. The service leaves other folders' unreadable files to them. With no verdict, the status goes by the catalog and has the need `late`.

**Cost.** While some item that is older than the last release has no copy, the status reads the chain back to its start.

**Test.** `TestAFileThatHasLostEveryCopyIsUnreadableAndANewOneIsBeingPlaced`, `TestNoProviderIsSaidToPassWithoutAVerdictForIt` and `TestTheServiceLeavesAnotherFoldersFilesToIt`.
