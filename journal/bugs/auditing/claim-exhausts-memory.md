# One claim about provider 4,294,967,295 exhausted every honest auditor's memory

**Found by** two independent tests, by models: one with faulty auditors, and a review for common causes. All honest auditors died within seconds, and again after a restart, since the batch was in their records.

**Cause.** `Examiner.room` grew a slice up to the number that it was asked about, and handing out rechecks asked it about any claim's provider.

**Fix.** The slice has the plan's providers only. Reads of others are counted in a map, and only once they are made. The claim is refuted unread. Refusing it when the batch is decoded was rejected: builds would disagree on which batches are valid.
Reading the other uses of numbers from batches and verdicts, in auditing and scoring, showed no second one that sizes memory unchecked.

**Cost.** None.

**Tests.** `TestTheProviderNumberInAClaimSizesNothing`. `TestPromisesHoldAgainstForgedBatches` has liars put numbers out of range into their batches, through auditing and scoring.
