# Job records that only cut-off auditors hold are never paid

**Found by** an independent check of a record of requests, by a model.

**How it showed.** A client and three auditors of ten were cut off for five epochs. All three accepted five records, and no verdict counted any.

**Cause.** A record counted only in its due epoch and the two after it.

**Rejected.** Refusing records while the link is down. The job has run by then, so its provider is unpaid all the same, and now also after a cut of under two epochs.

**Fix.** Under rules 4 a record counts for as long as the verdicts' lists of paid jobs reach back to its job, which is 34 epochs. A job can be claimed wrong for four epochs from when it counts, so a late one is still re-run.

**Cost.** Auditors keep records on disk for 34 epochs in place of 2, and a wrong job stays listed for 42. **What remains:** a longer cut still loses the record. Any bound on the lists has such a limit.

**Tests.** `TestPromise7ARecordWhoseAuditorsMissManyVerdictsIsPaidOnceAndRerun`, `TestNoJobThatCountedLongAgoHoldsPayOrBarsAgain`.
