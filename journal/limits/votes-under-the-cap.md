# The cap on load bounds how many losses and repairs an epoch can decide

Take a provider that does not own up, with `r` runs from each of `n` auditors. Promise 7 lets an auditor make `3r` reads of it in a slot, or `4r` with the patrol's. The `f` liars help with nothing.

**A copy needs reads by more than `f` honest auditors.** Suppose that at most `f` have read a missing copy. In another world the copy is intact, those auditors are the liars and say the same, and the liars of the first world are honest but have not read it.
The input sets are equal, and promise 6 forbids the mark in the second. The same holds the other way round for clearing a confirmed loss: in the second world the copy is still missing, and its provider lies too.

**So a slot decides at most `4r(n - f) / (f + 1)` copies,** which is under `8r` when `n = 3f + 1`. That is with one read a vote. Telling a loss from dropped requests takes two or three.

- **Losses that are met.** One slot's challenges can meet `r(n - f)` different missing copies, which is 201 with 300 auditors and one run. The last two slots cannot mark those. In a large loss they and the patrol meet more in an epoch than the 240 that three epochs could mark.
- **Repairs.** Two epochs cannot clear more than `160r` copies, and a provider with one run may put back 1,800.

Only a higher cap, or marks that liars could cause, would change that. Meanwhile a claimed copy is suspect, and so are all copies at a provider with a large loss. A daemon that owns up needs no votes on single copies.

The known-bug tests use smaller rosters, where the bound follows only with the reads that a vote takes today.

**Tests.** `TestKnownBugSomeLossesAreAVerdictLateUnderTheTightestCap`, `TestKnownBugManyRepairsAreLateUnderTheTightestCap`, `TestKnownBugInALargeLossUnderTheTightestCapRefusedCopiesAreMarkedLate`.
