# One auditor of seven that stays off loses late records of a removed client

**Found by** an independent test on real processes, by a model. It is open.

**How it showed.** Records were accepted in a client's last epoch. All seven auditors were killed before that slot ended, and six returned in the next epoch.
In two runs, 7 and 5 of 12 records were still uncounted seven verdicts later. With all seven back, all 12 counted.

**Cause.** After a removal a record needs `f + 1` carriers, so that liars [cannot backdate one](../../limits/backdated-records.md). On a roster of seven to nine that is all three of its auditors.
That entry wrongly said that nothing is lost with at most `f` faults, and the manual named only the loss of all three.

**Not fixed.** Asking for two would let two liars of seven backdate records, and rules 6 are frozen. No fix was tried. The manual now states the loss, and how to avoid it.

[Rules 7](../../decisions/providers-repeat-records.md#removed-clients) ask for one auditor, for two epochs.

**Test.** `TestOneAuditorIsEnoughForARemovedClientsRecordForTwoVerdicts`.
