# An auditor died of SIGBUS when a mapped file was cut short or unreadable

**Found by** the project's own notes, and shown by an independent test, by a model.

**How it showed.** Cutting short the last table's nameless file, or the catalog's files, ended the process at the next read.

**Cause.** The table, and the catalog's directory of holdings, were slices of mapped files that were read long after they were checked, outside `durable.ReadMapped`.

**Fix.** Both now stay in memory, and so do batches, up to 64 MiB. An epoch of 300 honest auditors has about 5. Other nodes of the catalog are used straight after a guarded check of all their bytes.

**Cost.** By arithmetic, at 40,000 providers: 8 MB for the table, and 2 MB for each of up to 8 loaded versions. Each table and batch is written once less. Batches take up to 64 MiB more under attack.

**Still open.** Batches beyond that room are [mapped](bounded-memory.md), since liars could otherwise exhaust every honest auditor's memory at once, which is worse. A page of one that the kernel has dropped and the disk cannot give back still ends the process.
Nothing is lost, and a restart mends it, because the files have no names. Go can recover from such a fault only goroutine by goroutine, and batches are read by the protocol, the peers' writers,
auditing, drafts and scoring, some with locks held. A fault there cannot be survived, so it takes a flood and a bad sector together to end one auditor.

**Tests.** `TestFilesCutShortUnderALoadedVersionAreAnErrorAndNotACrash` in `internal/format/catalog`. In `internal/system/spill`, `TestOnlyWhatExceedsTheRoomDependsOnTheDisk`, and `TestKnownBugAPageThatTheDiskLosesEndsTheProcess`, which shows what is open.
