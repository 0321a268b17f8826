# A check never passed once a job was left out

**Found** by an independent test of jobs, by a model. A job with no result was taken off the list. The batch then exited with 0, and the check with 3 for good.

**Cause.** The check counted every job that had ever had a line.

**Fix.** It counts those of the latest list, and warns of others.

**Test.** `TestACheckPassesOnceAJobWithNoResultIsOffTheList`.
