# Log files that were written under a clock far ahead stayed until that time

**Found by** the author of [an earlier fix](../auditors/clock-stale-catalog.md), a model.

**How it showed.** A file with one batch of epoch 1,000,000 was kept, though that batch had been voided.

**Cause.** The log knows only a record's epoch. Auditors [no longer save such batches](../auditors/parked-batches-and-wrong-clocks.md), but earlier releases did.

**Fix.** At each start the machine says which is the last epoch that it still has a use for, and the existing files go once that is final. A batch that is not yet voided keeps its file until the start after that.
Dropping by the clock was not taken, since a slow one would drop a late mesh's batches.

**Cost.** None.

**Tests.** `TestAnExpiredRecordFarAheadKeepsNoSegment` and `TestARecordFarAheadIsNeededUntilItIsVoided`.

**Checked later** by undoing parts of the fix. Each test fails without its half, but both passed when the auditor never told the log what the machine had said.
`TestALogFileWithAVoidedRecordFarAheadIsDeleted` runs a whole auditor, and fails then.
