# `withdraw` succeeded behind a roster that waited

**Found** by an independent test of the operator's tools, by a model. A new auditor died before its change was adopted. `withdraw` exited with 0 and promised the next verdict, and twelve verdicts later the file was still served.

**Cause.** The command asked only whether a quorum held its change. No change is adopted before an earlier one.

**Fix.** After delivery it looks at the newest verdict. If that has left out a change to the charter which the folder had for a whole epoch, it exits with 3 and names the change. The four epochs of the status's need would have missed the case as it was found, two verdicts after the roster's change.

That still gave 0 behind a roster that was under an epoch old, as a reading of the code showed. So another roster or other rules now count from the moment that they are signed, since only those depend on the auditors being ready.

**Cost.** A takedown just after a sound change of roster also gives 3, until the next verdict.

**Tests.** `TestWithdrawDoesNotSucceedBehindARosterThatWaits` and `TestANewRosterMayHoldUpLaterChangesFromTheStart`.
