# A change signed under a fast clock waited, while `submit` said that it was coming

**Found by** an independent test of faults reported against similar systems, by a model.

**How it showed.** `assign` with the clock a day ahead named an epoch a day away, and six verdicts did not adopt it.

**Cause.** Epochs came from the local clock, although the auditors had just answered.

**Fix.** The survey before each signing notes the dates of their answers. If the median of a quorum is over a minute from the local clock, the archive goes by that.

**Cost.** None. With `--no-submit`, or no quorum in reach, only the local clock is known.

**Tests.** `TestChangesAreDatedByTheAuditorsClocksAndNotByOneOfThem`.

**Tried.** Refusing to sign was not taken, since it would stop repair.
