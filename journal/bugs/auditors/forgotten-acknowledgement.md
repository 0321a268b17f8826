# An auditor that knew of its loss sealed without a batch that it had acknowledged

**Found by** the model check. It was listed as a limit, and a review by a model called it a choice.

**How it showed.** Of four auditors, the author, a liar and a third signed a receipt. The third lost its log, noticed that, and sealed what it had.
With the liar's seal and the fourth's, that made a valid input set without the batch.

**Cause.** A seal stands for all of its signer's acknowledgements, and this signer could not know them.

**Fix.** In an epoch whose records it has lost, an auditor seals only once it holds all that a quorum of others have sealed. One of those is honest and signed the receipt.
It may also seal once it holds what every other seat has reported as its own, since an honest author has its batch before anyone acknowledges it.
The wait had been rejected, because two damaged disks of four would wait for each other for good. So a waiting auditor says so, in a new kind of message, and counts without a seal.
This gives a liar nothing, since it can seal an empty listing anyway. Earlier releases drop the message with a warning, and seal at once.

**What failed.** With only the wait, the model still found a run: the auditor had sealed before the loss, the liar hid the seal, and it acknowledged again.
The code ruled that out only by its clock. It now acknowledges nothing more in those epochs.
Waiting for reports in place of seals fails by reasoning: a peer that has not sealed can complete the receipt after its report.
A first version always waited for the seals. It passed the model for a liar's batches too, unless they are forked, but failed two fault tests in which a peer stops soon after the recovery.
A liar can void its batch by a fork anyway, so that would have stopped meshes to protect nothing.
One of 8,000 seeds of the simulation then found a crash in the fix, when a certificate came during the wait.

**Cost.** For up to two epochs such an auditor signs no receipts. If more than `f` are in that state or down, batches get none, though they still count.
If one peer has been down since its start and another goes down too, it may be unable to complete a quorum of seals. If they are gone for good, `archive vouch` ends the wait.

**What is left.** A liar can get its own acknowledged batch left out: `TestKnownBugFLiarsAndANoticedOldDiskCanLoseALiarsOwnReport`.
A folder that is marked as a copy, and in which no peer shows a loss, seals as usual: see [an unnoticed loss](../../limits/unnoticed-old-disk.md).

**Tests.** `forgot_test.go` in `internal/agree/replica`, `TestFLiarsAndANoticedOldDiskLoseNoHonestReport`, and two planted bugs in `model/check.sh`.
The model has one round there. With two, the search had used 4 GB after nine minutes, and was stopped.
