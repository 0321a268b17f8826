# One job was paid in several epochs

**Found by** the project's own list of limits, and reproduced by a model.

**How it showed.** A client countersigned one job for four epochs, and two paid it.

**Cause.** Only late records were looked up, in lists of three epochs.

**Fix.** Rules 4 look up every record, in lists of 35 epochs, which is as long as any record of a job can count. The lists have a section of their own, since clients of the first release refuse them in `cases`.

**Cost.** At 500,000 jobs a day and hourly epochs, the lists take 5.8 MB of each table in place of 0.5 MB, by calculation.

**Tests.** `TestAJobIsPaidOnceHoweverOftenItIsCountersigned`.
