# An import's time and memory grew with the snapshots times the hour's edits

**Found** by an independent test of limits, by a model. After 1,000 deposits, the 130th import of an hour took 4.2 s and 830 MB. By calculation, 20,000 and 100 needed a minute and 9 GB.

**Cause.** Each draft's file had the whole history, and each of a command's dozen looks at the names decoded all drafts. A folder that only imported never saw a verdict, so its drafts never ended.
Behind that, every command read all changes back to the last charter several times, and looked at each of the 20,000 packs eight times.

**Fix.** [Heads share their history](../../decisions/shared-history-of-the-names.md), on disk and in memory. An edit asks for the verdict once 16 drafts are over an epoch old.

**Result.** After 20,000 snapshots and with 110 drafts, an import takes 0.43 to 0.55 s and 93 to 102 MB; see [the runs](../../runs/long-histories-and-large-undos.md).

**Cost.** A head with over 64 snapshots has a new format, which earlier releases refuse, so it is [written only under rules 8](new-head-stopped-the-old-service.md). Their own files open as they are.

**A slip on the way.** The search for secrets first knew the new format only as a whole file, and not inside another. `TestNoHeadOrSegmentCanBeImportedInsideAnotherFile` failed on that. It was in no release.

**Tests.** `TestDraftsShareTheirHistoryOnDiskAndInMemory` fails with the sharing switched off. `TestHeadsThatHaveTheirWholeHistoryGoOnWithSegments`, `TestADraftOutlivesTheSegmentsOfItsHistory` and `TestRandomCommandsLoseNoNameWithShortSegments` guard the new files.
