# A record whose auditors all lie, or stay away, is not paid

**Found by** a review of the documented limits, by a model. [The removed client](../bugs/jobs/late-record-of-removed-client.md) and [the single liar](../bugs/jobs/one-liar-swallows-record.md) are fixed.

**Auditors that stay away.** Suppose that a verdict has bounded size, and follows from the last verdict and its own input set. Let the jobs of enough epochs each be counted or not.
There are more such histories than verdicts, so two of them leave the same memory of what was paid. In one a job was counted, and in the other its auditors were cut off.
Now a batch carries its record: a liar's in the first, and an honest auditor's in the second. The inputs are alike, and one needs pay while the other must not be paid twice.
So some age must end a record. Only a new batch format, with a proof that no older verdict counted the job, would escape this.

**Auditors that lie.** Nobody else has the record once the client has ended. Handing it to `f + 1` auditors would close that, and does up to a roster of nine.
At 300 it takes 100 copies in place of three. That is a choice of cost, and is not impossible.

[Rules 7](../decisions/providers-repeat-records.md#repeats) have the provider repeat the record to three other auditors in each epoch. So it is lost only if that fails too, as when the provider is off.

**Test.** `TestKnownBugARecordIsLostIfNobodyGetsItIntoAVerdictFor34Epochs`.
