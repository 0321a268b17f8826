# A stalled reader of the log froze an auditor

**Found by** an independent test of faults reported against similar systems, by a model.

**How it showed.** With its log's pipe full, an auditor fell 27 verdicts behind while `status` said "on time".

**Cause.** The loop that runs the protocol wrote its own log lines, and `status` shows that loop's last snapshot.

**Fix.** Auditors, daemons and `repair --follow` log through a queue of 4,096 lines. Beyond that, lines are dropped and counted.

**Cost.** A process that is killed can lose the lines that are still queued.

**Tests.** `TestAStalledReaderOfTheLogHoldsUpNothingAndIsToldWhatItMissed`.
