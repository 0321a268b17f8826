# The archive's commands could not find the roster that they had signed

**Found by** an independent check of recorded requests against the promises, by a model.

**How it showed.** After all auditors were replaced, `repair` exited with 1, and `place` went by an old verdict and left a lost copy.

**Cause.** Their client knew only the genesis and the verdicts that it had seen.

**Fix.** Unless `--server` is given, it first asks up to four auditors of the folder's own roster that were not founders.

**Cost.** None.

**Tests.** `TestTheArchiveAsksTheAuditorsThatItHasSeatedForVerdicts`.
