# A seal that a line always delays counts as missing

Of four auditors, A names no change, B and C name one, and D's seal has not come.

| | A | D | B and C |
|---|---|---|---|
| world 1 | lies | is honest, and its seal is on the way | must wait, or nothing is adopted |
| world 2 | is honest, and lacks the change | lies, and never seals | must go on, or there is no verdict |

They see the same until D's seal comes. So for any wait there is a line that is slower, and the same holds in the next epoch.

This proves that some bound is needed, not that it must be 10 s. A longer one is what a liar could add to each such verdict.
It also assumes that a value is made of one epoch's seals. Counting D's seal of the epoch before would end the freeze, but changes which values are valid, and the last release would refuse them.

**Test.** `TestKnownBugASealThatIsAlwaysTooLateFreezesAdoption`. [A slow clock](../bugs/auditors/slow-clock-freezes-adoption.md) is fixed.
