# Job records that were accepted after a failed sync were lost

**Found by** an independent test of ways to lose data, by a model.

**How it showed.** After a disk was full for a moment, six accepted records were appended behind a hole. After a restart none was paid.

**Cause.** The file was given up after a failed write, but not after a failed sync. Concurrent requests also synced one file each for itself, and Linux reports a lost write to only one of them.

**Fix.** Syncs of a file take turns, and each covers what was written before it. A failure fails every record that is not yet synced, and the next goes to a new file.

**Cost.** A record may wait for one sync before its own. Those that wait share the next.

**Tests.** `TestAFailedSyncFailsEveryRecordThatSharedItAndCostsNoOther` in `internal/auditor`.
