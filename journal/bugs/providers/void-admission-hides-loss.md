# With one liar, a provider that had deleted most of its copies passed for good

**Found by** two independent tests, by models: one with faulty auditors, and a review for common causes. The liar showed the provider's admission as each epoch began, in a batch that named an unknown catalog version or that it then forked.

**Cause.** Auditors stopped drawing admitted copies, though no verdict read the admission. Their guard looked at the last epoch in which a copy was admitted, and the next admission always came before the verdict.

**Fix.** Batches that their verdict cannot read stay off the agenda. That is not enough, since a fork voids a batch afterwards. So the agenda keeps the first epoch too, and a copy that this verdict lacks has *lapsed*: it is drawn whatever others say.
An auditor also carries an admission itself while an earlier one awaits its verdict. Distrusting the carrier instead was rejected, since liars can take turns, and an honest carrier's batch can miss the input set in a split.

**Cost.** A fork still hides a copy for one epoch in 24. A provider whose admission missed a verdict is challenged on those copies until one lists them.

**Tests.** `TestAnAdmissionThatTheVerdictLacksIsNotAnticipatedAgain`, `TestAnAdmissionIsCarriedWhileAnEarlierOneMayLapse` and `TestABatchThatNoVerdictWillReadStopsNoDraw`.
