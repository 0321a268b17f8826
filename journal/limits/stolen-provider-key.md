# A stolen provider key

This is an argument from the code. Only the pay for late records has a test.

A provider is its key. A thief's request has the same bytes as the owner's, so the archive cannot grant one and refuse the other. A thief can so take future pay, move the address, fail the provider and with that forfeit its held pay, or make it leave.
Only a second secret would tell them apart. `--approve-payees` puts a person in that place.

That breaks no promise, since providers are not trusted, and a thief can do only what a bad provider can.

- Verdicts judge what answers at the listed address. If the thief has moved it, they are right about the thief.
- No item loses its last copy. A leaver's copies are released only once others are verified, and the owner's daemon prunes only what it has read whole from another holder.
- Pay that a verdict has awarded or holds never goes to the thief, since a new payee [waits for a verdict](../bugs/scoring/payee-skips-the-wait.md). Before rules 7, a job whose record was counted in a later epoch did pay the thief.
- A key makes at most 100 requests a day, and cannot use up its numbers.
- The owner recovers with `archive update` and `leave --cancel`, [also after the retirement](../bugs/providers/leave-cannot-be-cancelled.md).

**Late records.** In the test a job runs in epoch 2, the new payee is listed after that verdict, and epoch 3 counts the record. The thief gets 600, and 400 without that job.

- Paying the payee of the job's own epoch was not built. A row has one payee, and one share for storage and for the jobs of all epochs. Splitting that changes the verdict's format or who is paid for past verdicts, and both are frozen.
- We tried a longer wait in the service: the 34 epochs in which a record can count. Two tests of the documented wait failed. An owner who takes the payee back would wait as long, and the thief would be paid meanwhile. It was undone.

[Rules 7](../decisions/providers-repeat-records.md#payees) changed the verdict's format, and pay the payee of the job's own epoch.

**Test.** `TestAJobThatIsCountedLatePaysThePayeeOfItsOwnEpoch`.
