# `withdraw` succeeded behind a roster that waited

**Found** by an independent test of the operator's tools, by a model. A new auditor died before its change was adopted. `withdraw` exited with 0 and promised the next verdict, and twelve verdicts later the file was still served.

**Cause.** The command asked only whether a quorum held its change. No change is adopted before an earlier one.

**Fix.** After delivery it looks at the newest verdict. If that has left out a change to the charter which the folder had for a whole epoch, it exits with 3 and names the change. The four epochs of the status's need would have missed the case as it was found, two verdicts after the roster's change.

**Cost.** A change has no date, so one that was signed long before it was sent also gives 3, until the next verdict. A roster that is under an epoch old, or whose auditor fails later, is not yet known to wait; `archive status` [reports that](unadopted-changes-called-nobody.md).

**Test.** `TestWithdrawDoesNotSucceedBehindARosterThatWaits`.
