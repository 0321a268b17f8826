# Reads of stripes starved each other on a slow line, and took twice a gateway's memory

**Found** by an independent test of the clients, by a model. At 1 Mbit/s `restore` gave 11 of 100 sound files. With 1,000 stalled readers and eight holders down, a gateway took 2.5 GiB.

**Cause.** Each read could make two requests however narrow the line was. A request that was slow for that reason was replaced by K others. A range that fell back kept its K cells for as long as its client stalled, and nothing counted them.

**Fix.** [One queue for all reads](../../decisions/one-queue-for-reads.md).

**Cost.** On a line that has proved narrow, a silent holder is found by its timeout of 5 s, and not after 1 s.

**Tests.** `TestManyReadsOnANarrowLineAllEndAndFetchLittleMore`, `TestStalledReadsHoldOnlyTheCellsThatTheyWant` and `TestReadsOfADarkStripeHoldUpNoOther`. `FuzzNoReaderCrashesOrGivesAWrongByte` feeds the reader too much, too little and the same bytes twice.
