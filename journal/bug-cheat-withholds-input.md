# A cheat that withholds a job's input is paid

**Found by** an independent test of the project's known limits, by a model. **It is only partly fixed.**

**How it showed.** An item's only holder had used up `--monthly-downloads`, so no auditor could fetch the input. All 20 of its wrong results were paid.

**Cause.** A re-run that gives no result accuses nobody, and holds no pay.

**Fixed.** An unchanged daemon no longer withholds. It refuses a job once the month is used up, or if its rate could not send the input in time, and serves the inputs of the jobs that it took for 12 more epochs.

**Cost.** Anyone can download those inputs past the monthly limit, for that long. A crash forgets the inputs since the daemon last saved its notes.

**Still open.** A cheat that is an item's only holder can refuse downloads by other means. Holding its pay needs a new kind of claim, and so a new version of batches, and a change to the settling of pay. That was not tried.

**Tests.** `TestADaemonServesTheInputOfAJobThatItTookOrRefusesTheJob` in `internal/provider`.
