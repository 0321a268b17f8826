# Founding anew dropped confirmed deposits

**Found** by an independent test of the operator's tools, by a model. The old mesh adopted three deposits after the new genesis was made. The depositor recovered with that genesis and ran `place`, and only the last came back. All commands exited with 0.

**Cause.** A draft was deleted once a verdict had adopted it, and founding anew takes adoption back.

**Fix.** The folder keeps each adopted draft without its history, in `signed/adopted/`. If the catalog's history lacks the snapshot, the draft is put together again from a cached head, and signed again like any other.

**Cost.** One small file for each edit of the names, for good. Deposits that an earlier release saw adopted have none. A depositor whose folder is gone cannot sign anything again.

**Test.** `TestDepositsComeBackAfterTheirAdoptionIsTakenBack`.
