# A copy that is damaged in the middle was marked restored

Superseded in part by [bug-samples-cleared-losses.md](../auditing/samples-cleared-losses.md).

**Found by** an independent test of the journal's admissions, by a model.

**How it showed.** A lost copy of 4 MiB came back to a stock server from a backup with 4 KiB of zeros. It passed in six of six verdicts, `repair` forgot it, and `get` failed.

**Cause.** A restoration was tested by two to four chunks.

**Still open** for copies of over 16 KiB. Smaller ones are read whole by every voter.

**Tried, and undone.** Every voter read a copy of up to `32 MiB / n` whole. A larger one was read by its accuser, and by about four auditors after the verdict.
An independent test of that fix, by a model, found three regressions:

- A stock server on 5 Mbit/s got four copies of 8 MB back, and then failed in every epoch. The downloads starved its challenges.
- Ten damaged copies of 7 MB cost their server 1 GB an epoch.
- A daemon past `--monthly-downloads` refused the reads, so its intact copies stayed lost.

We then let only two of four auditors read, one copy at a time, with an epoch's rest after a silence. That server still failed in four of four epochs.
A good provider that fails is worse than this bug, so auditors no longer download a copy to restore it. A fix would have to pace its reads by the provider's line.

**Cost.** A vote on a copy of over 16 KiB takes two reads again, which brought back some [late repairs](losses-and-repairs-late.md).

**Tests.** `TestKnownBugACopyThatIsDamagedInTheMiddleIsRestored`, `TestACopyIsRestoredWithoutADownload`, `TestASmallCopyThatIsDamagedInTheMiddleIsNotRestored`, `TestALiarCannotRestoreASmallDamagedCopy`.
