# A lead that `rewards` silently drops held pay whose verdicts have expired

**Found** as a lead from a reading of the code, by a model. **It is no bug.**

Pay was held for three epochs and then settled. Verdicts were then removed, by `--keep` or from the middle. With and without `--provider`, `rewards` paid the hold in full whenever all verdicts from its epoch on were there. Otherwise it named the gap and exited with 1.

Held pay belongs to the epoch that earned it, so a later range never pays it. A hold that outlasts `--keep` therefore needs a mirror that keeps more, as the [manual](../../../docs/guides/archive.md) says of all pay. Holds on jobs are read by the same loop, and were not tested here.

**Test.** `TestRewardsPaysAHoldInFullOrFailsOnceVerdictsAreGone`.
