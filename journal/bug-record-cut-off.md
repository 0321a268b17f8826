# Job records that only cut-off auditors hold are never paid

**Found by** an independent check of a record of requests, by a model. **It is not fixed.**

**How it showed.** A client and three auditors of ten were cut off for five epochs. All three accepted five records, and no verdict counted any.

**Cause.** A record counts only in its due epoch and the two after it.

**Considered and rejected.** Refusing records while the link is down. The job has run by then, so its provider is unpaid all the same, and now also after a cut of under two epochs. A cut just after acceptance would still lose the record.

**What would fix it.** Rules that count a record for as long as the verdicts' lists of paid jobs reach back to its job, which under rules 4 is 34 epochs. Claims of wrong results, and the rows that keep one from counting twice, must then last as long, or a late record escapes its re-run.
