# Anyone who resent one job record filled an auditor's disk

**Found by** an independent test of jobs, by a model.

**How it showed.** Resending one accepted record took 4.5 GB an hour, with no key needed.

**Cause.** Each request was appended and synced, also for a record that was held already.

**Fix.** The auditor remembers where it wrote each record, and a repeat only waits for that write's sync. After a restart a record is written once more, since what was read back may never have reached the disk.

**Cost.** About 100 bytes of memory for each record, until its epoch is final.

**Tests.** `TestAJobRecordThatIsSentAgainIsStoredOnce` in `internal/auditor`.
