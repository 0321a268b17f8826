# Job records that only cut-off auditors hold are never paid

**Found by** an independent check of a record of requests, by a model.

**How it showed.** A client and three auditors of ten were cut off for five epochs. All three accepted five records, and no verdict counted any.

**Cause.** A record counted only in its due epoch and the two after it.

**Rejected.** Refusing records while the link is down. The job has run by then, so its provider is unpaid all the same, and now also after a cut of under two epochs.

**Fix.** Under rules 4 a record counts for as long as the verdicts' lists of paid jobs reach back to its job, which is 34 epochs. A job can be claimed wrong for four epochs from when it counts, so a late one is still re-run.

**Cost.** Auditors keep records on disk for 34 epochs in place of 2, and a wrong job stays listed for 42. **What remains:** a longer cut still loses the record. Any bound on the lists has such a limit.

**Tests.** `TestPromise7ARecordWhoseAuditorsMissManyVerdictsIsPaidOnceAndRerun`, `TestNoJobThatCountedLongAgoHoldsPayOrBarsAgain`.

**Later.** `job batch` now follows its records, and hands one to other auditors if two verdicts lack it. It countersigns the record for a new epoch, since auditors take none whose epoch is over.
From rules 4 on that cannot pay a job twice: `TestARecordThatTwoVerdictsLackGoesToOtherAuditorsAndIsPaidOnce`. It costs the client one table an epoch.
The batch does not wait for its last records, which would add up to two epochs to every run. What remains is a limit in the manual, since any bound on the lists of paid jobs has it.

Records without the client's signed choice of auditor are no longer taken. They served only older clients, and had a capped share of the room. The stored form of a record never had that signature, so it is unchanged.
