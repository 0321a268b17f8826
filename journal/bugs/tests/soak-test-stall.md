# The soak test took a stall for a leak

**Found by** a run of CI on a busy machine, by a model. The same commit passed on an idle one.

**How it showed.** `TestFiveHundredEpochsLeaveMemoryAndDiskFlat` said that an auditor's files grew from 123 to 155.

**Cause.** It was in the test, which compared the least count in epochs 100 to 199 with the least in 400 to 499. A calm run has 157 in both, so the first count was low, and nothing grew.
With `--keep 3s`, files expire during a stall and nothing replaces them. Stopping all processes for 2 s took the count to 124, and it was back ten epochs later. A stall in the late window could hide a leak in the same way.

**Fix.** Files and bytes are compared by the lower quartile of each window. The allowance is still a fifth of the early minimum, plus 5. Memory is compared as before.
On the samples of the stalled run, with the stall's window taken as the early one, the old comparison finds 32 more files where 29.8 are allowed. The new one finds 1.

**Wrong guesses.** Held jobs' files and overflow files were suspected, but no folder grew. Medians were tried first, and failed on a busy machine: while verdicts are late, an auditor keeps the records of each open epoch.
A mesh that stays behind for a whole window fails both the old and the new comparison for that reason.

**Cost.** None to the product.

**Test.** The soak test itself. It fails if one file is planted every seven epochs.
