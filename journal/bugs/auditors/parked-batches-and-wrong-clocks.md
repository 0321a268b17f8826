# Wrong clocks made old reads count, and dropped sound ones

**Found by** a test and a reading of [an earlier fix](fast-clock-skips-slots.md), by models.

**How it showed.** Reads made under a clock that was epochs ahead counted as fresh, if their auditor was down or cut off until their time.
And if a quorum of clocks fell back while verdicts were late, sound batches were dropped.

**Cause.** Whether a waiting batch was early was judged later, by a clock that could be wrong in its turn.

**Fix.** It is judged when it is made, by the [steady clock](small-jump-ends-epochs.md). A batch whose slot had begun by that gets a record that nothing voids.
A running auditor no longer runs slots early at all. One that starts under a fast clock does, and keeps those batches only in memory, unless their epoch is open.

Agreement of the peers' reports is not enough to keep a batch. A whole mesh that starts a day ahead agrees with itself, and its reads would count a day later. So the steady clock is set only after recovery.

**Cost.** An auditor that restarts while the mesh waits for the archive's word loses the reports that it made for later epochs during that wait. None was acknowledged.
The log has one more kind of record, written only while verdicts are late or a session recovers. An earlier release takes it for damage.

**What is left.** An auditor that starts under a fast clock can still run slots of the two open epochs early, until it hears a quorum. Dropping those would lose the reports of every auditor that restarts alone.

**Tests.** `TestClocksThatFallBackTogetherVoidNoBatchOfALateMesh`, `TestALateMeshCountsEveryBatchThoughItsClocksFallBackAndItRestarts`,
`TestABatchThatAFastClockRanDoesNotCountThoughItsAuditorIsDownUntilItsTime` and `TestABatchOfAClockThatWasFastFromTheStartNeverCounts`.
