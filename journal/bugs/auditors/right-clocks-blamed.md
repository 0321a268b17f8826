# With one auditor down and one clock slow, the right clocks were called wrong

**Found by** an independent test of the operator's procedures, by a model. The second version has it too.

**How it showed.** Of three running auditors one was 4 s behind. All three said that their own clock was off.

**Cause.** The median of an even number of offsets was the upper one, and left out the auditor's own clock.

**Fix.** That clock breaks the tie. It costs nothing.

**Test.** `TestOfThreeClocksOnlyTheOneThatDiffersIsOff`.
