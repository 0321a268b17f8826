# An auditor that knew of its loss sealed without a batch that it had acknowledged

**Found by** the model check. It was listed as a limit, and a review by a model called it a choice.

**How it showed.** Of four auditors, the author, a liar and a third signed a receipt. The third lost its log, noticed that, and sealed what it had.
With the liar's seal and the fourth's, that made a valid input set without the batch.

**Cause.** A seal stands for all of its signer's acknowledgements, and this signer could not know them.

**Fix.** In an epoch whose records it has lost, an auditor seals only once it holds all that a quorum of others have sealed. One of those is honest and signed the receipt.
That had been rejected, because two damaged disks of four would wait for each other for good. So a waiting auditor says so, in a new kind of message, and counts without a seal.
This gives a liar nothing, since it can seal an empty listing anyway. Earlier releases drop the message with a warning, and seal at once.

**What failed.** With only that rule, the model still found a run: the auditor had sealed before the loss, the liar hid the seal, and it acknowledged again.
The code ruled that out only by its clock. It now acknowledges nothing more in those epochs.
Waiting for reports in place of seals fails by reasoning: a peer that has not sealed can complete the receipt after its report.

**Cost.** For up to two epochs such an auditor cannot make up a bare quorum, for receipts or seals. Its recovery already needed a quorum of others.
If a peer is lost for good in that time, `archive vouch` ends the wait. If more than `f` auditors lose records, batches get no receipts in those epochs, though they are still counted.

**What is left.** A seal names one version of a slot. So if a liar signs two, and also claims a loss, its own acknowledged version can be left out.
A folder that is marked as a copy, and in which no peer shows a loss, seals as usual: see [an unnoticed loss](limit-unnoticed-old-disk.md).

**Tests.** `forgot_test.go` in `internal/agree/replica`, `TestFLiarsAndANoticedOldDiskKeepPromise2`, and two planted bugs in `model/check.sh`.
`TestAnAuditorThatLostStateBeforeTheVotingMakesUpABareQuorum` asked for the old choice. Its fourth auditor now still seals, and neither votes nor signs.
