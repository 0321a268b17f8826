# An auditor died of SIGBUS when a mapped file was cut short or unreadable

**Found by** the project's own notes, and shown by an independent test, by a model.

**How it showed.** Cutting short the last table's nameless file, or the catalog's files, ended the process at the next read.

**Cause.** The table, and the catalog's directory of holdings, were slices of mapped files that were read long after they were checked, outside `durable.ReadMapped`.

**Fix.** Both now stay in memory, and so do batches, up to 64 MiB. An epoch of 300 honest auditors has about 5. Other nodes of the catalog are used straight after a guarded check of all their bytes.

**Cost.** By arithmetic, at 40,000 providers: 8 MB for the table, and 2 MB for each of up to 8 loaded versions. Each table and batch is written once less. Batches take up to 64 MiB more under attack.

**Test.** `TestFilesCutShortUnderALoadedVersionAreAnErrorAndNotACrash`.

## Batches

That left batches beyond the room, later 24 MiB, in [mapped files](../../decisions/bounded-memory.md). Go can recover from a fault only goroutine by goroutine, and batches are read by the protocol, the peers' writers, auditing, drafts and scoring, some with locks held.

**A wrong guess.** We had thought that all those readers would need I/O without the mapping. But they read first versions, which are bounded. Only other versions are not, and those are read in two places: to serve one, and to build a set.

**Fix.** No batch is mapped. First versions stay in memory, and [old values move to files](values-fill-memory.md) that are read with a checksum. After a failed read the auditor begins a new session, which writes the files again from its log.

**Cost.** By arithmetic, 99 liars at every limit can keep about 155 MB of batches and proposals in memory. That was about 63 with one valid value, and 7 more for each further one. First versions are no longer written twice.

**Tests.** `TestAPageThatTheDiskLosesIsAnErrorAndNotACrash` and `TestAFloodOfBatchesIsHeldInFilesAndSurvivesTheirLoss`.

**Checked later** by undoing parts of the fix. With no new session after a failed read, the second test fails. With the files mapped again, the first still passed, since it never looked at bytes that were read before the loss.
It now does, and then dies of SIGBUS. The whole change was not reverted, because the tests need the interface that it added.
