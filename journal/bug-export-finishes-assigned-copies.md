# Starting again made assigned copies due

**Problem.** In an independent test of the operator's tools, by a model, an archive started again while a provider was still copying 20 items. All 20 were marked lost, and that provider failed the first epoch.

**Cause.** `export` wrote an assigned copy like a finished one.

**Fix.** While any copy is not due, `export` adds the column `copying`, and `inventory` gives those rows the time for copying. Leaving the rows out was rejected, since it loses the assignment. Other exports keep their three columns.

**Cost.** The time for copying begins again. `export` asks for no verdict, so a copy whose listed epoch has passed counts as finished, even if a verdict has postponed it.

**Test.** `TestAnExportKeepsAssignedCopiesApartFromFinishedOnes`.
