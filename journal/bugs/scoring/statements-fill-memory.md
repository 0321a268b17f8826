# Statements of unserved copies filled every auditor's memory

**Found** by an independent test of the core, by a model. Four daemons that lacked 250,000 copies each took 1.2 GB at every auditor. Three liars of ten that filled their batches with made-up parts took 529 MB, and the verdict came 64 s late.

**Cause.** A statement names a copy with one bit, and each copy then had three rows in every verdict. Nothing bounded them. The count of parts decoded every part, and made a map entry for each.

**Fix.** [The decision](../../decisions/rules-8.md) has the options.

- Parts stay encoded. The count remembers only those of the authors that carry fewest, and leaves out the `f` busiest, whose parts it only looks up. That gives the same result, so it holds under rules 7 too.
- An auditor carries at most 40,000 copies in an epoch, under any rules.
- Under rules 8 a verdict keeps at most 60,000 absences.

With the same daemons an auditor took 112 MB. With the same liars it took 122 MB, and the verdict came after 0.2 s. Those are single runs of real processes on a busy machine.

**Cost.** A daemon whose statement does not fit is challenged on what it lacks, and can fail for that.

**Tests.** `TestLiarsThatFillTheirBatchesWithPartsCostNoMoreThanThoseBytes`, `TestAPartCountsExactlyIfMoreThanFSeatedAuthorsCarryIt`, `TestAnAuditorCarriesNoMoreCopiesInAnEpochThanAVerdictHasRoomFor`,
`TestAProviderWhoseStatementDoesNotFitGetsOneRowAndNoPay` and `TestStatementsOfOtherCopiesInEachEpochDoNotAddUpBeyondTheBound`.
