# Starting again made assigned copies due

**Problem.** In an independent test of the operator's tools, by a model, an archive started again while a provider was still copying 20 items. All 20 were marked lost, and that provider failed the first epoch.

**Cause.** `export` wrote an assigned copy like a finished one. And the time for copying of a change before the founding counted from epoch 1, while the new mesh begins later. The first fix missed that second cause, and the test on real processes still failed.

**Fix.** While any copy is not due, `export` adds the column `copying`, and `inventory` gives those rows the time for copying. Leaving the rows out was rejected, since it loses the assignment. Other exports keep their three columns.
`found` with a later first epoch lists the assigned copies again, with their time counted from there.

**Cost.** The time for copying begins again. `export` asks for no verdict, so a copy whose listed epoch has passed counts as finished, even if a verdict has postponed it.

**Test.** `TestAnExportKeepsAssignedCopiesApartFromFinishedOnes`.
