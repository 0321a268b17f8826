# An auditor skipped the slots that its fast clock had once run

**Found by** an independent test of the operator's procedures, by a model. The second version has it too.

**How it showed.** A cut-off auditor's clock was eight epochs ahead for a while. Long after that was put right it reported nothing for two epochs, which with another auditor down made their verdicts thin.

**Cause.** The agreement machine drops an unshown batch whose slot has yet to begin, and expects the slot to be run again. The desk kept it as signed, and learned it again from the log at each start.

**Fix.** The desk forgets its own batches of later epochs that cannot have been shown. A start leaves them out, and prefers a slot's shown batch to a parked one. The machine still refuses any second version of what it has shown.

At first it kept those of the epoch in which the clock was put right, as a test of the fix showed.

The tester then showed that a restart during such an epoch published the old batches from the log: reads of 15 minutes before passed a dead provider, and disputed a sound one.
Once a quorum bears its clock out, the machine now voids them with a record in the log. A clock that is behind its peers' voids nothing.

**Cost.** The log has one more kind of record, written only then, which an earlier release takes for damage.

**What remained.** The old batch still counted if the auditor was down or cut off until its time, and sound batches were voided if a quorum of clocks fell back. [Both are fixed](parked-batches-and-wrong-clocks.md).
A reader of the fix found the second, and that its first test of a slow clock never reached the guard.

**Tests.** `TestSlotsThatAFastClockRanAreRunAgainInTheirTime`, `TestABatchThatWasShownComesBeforeOneOfItsSlotThatWasParked`, `TestARestartPublishesNoBatchThatAFastClockRan` and `TestASlowClockVoidsNoParkedBatch`.
