# `rewards` said that nobody earned pay that was only held

**Found by** a review of open notes, by a model. **Fixed.**

**Cause.** Its last line printed all that was unallocated, which includes what is held.

**Fix.** It prints the two parts. The JSON and the CSV are as they were.

**Test.** `TestRewardsTellsHeldPayFromWhatNobodyEarned`.
