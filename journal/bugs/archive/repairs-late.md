# Copies that were put back stayed lost for many epochs

Superseded in part by [bug-samples-cleared-losses.md](../auditing/samples-cleared-losses.md).

**Found by** an independent test of the journal's admissions, by a model.

**How it showed.** A daemon owned up to 300 lost copies, and its operator put them all back. 263 were still lost after three verdicts, and 203 after six.

**Cause.** One signature marks 128 copies, and each came back only by a claim and a quorum's reads. The cap on a provider's load bounds those.

**Fix.** Under rules 4 a daemon withdraws its admission, once it has read the copies whole. A withdrawal is an admission with a mark in it, so batches, shares and auditors' routes are as they were.
It clears only losses that no auditor confirmed. Up to 16 copies are left to the votes, which bring pay back sooner.

Clearing alone would have paid a cheat: admit when a challenge hits, withdraw, and be paid until the next. So the copies are *on trial*. They pass, are drawn, and are each read about three more times an epoch,
at places that nobody can foresee. They earn nothing until the provider has passed two epochs, and if one is lost again the trial begins anew for all.

The first version left one or two of the 300 lost for a fourth verdict, in three of six runs. Auditors went on spending their claims on copies that were being withdrawn, and those that only votes can restore waited behind them.
An auditor that hears a withdrawal now leaves its copies to it, for one verdict. The daemon also samples its lost copies, and so notices their return before its next check of the store.

The daemon also read each copy to its end before it looked for new losses again, so a very large one held up admissions. It now stops after 8 MiB once its time is up, and goes on from there (`TestReadingALargeCopyThatIsBackHoldsNoAdmissionUp`).

**Rejected.** More room for votes: 300 copies need about ten times the provider's plan, and 100,000 would still wait. Keeping the copies unpaid until votes restore them: a cheat could then gain nothing at all, but honest pay would be as late as before.

**What is left.** A false withdrawal pays if no read meets any of its missing copies in two epochs. By estimate, that is under 2% for one such copy if a third of the auditors lie and the reads have room, and it falls with each further one.
The cheat is then where it would be had it never owned up (`TestKnownBugAFalseWithdrawalIsPaidIfNoReadMeetsItsCopies`). A stock server's copies, and losses that auditors confirmed, still come back by votes.

**Cost.** Withdrawn copies are unpaid in the first three verdicts in which they pass. The daemon reads each once. A verdict has a row for each copy on trial.

**Tests.** `TestAWithdrawnLossIsClearedAtOnceAndPaidOnlyAfterItsTrial`, `TestAWithdrawalClearsOnlyWhatRestsOnTheProvidersOwnWord`, `TestAFalseWithdrawalIsFoundBeforeItIsPaid`,
`TestWithdrawnCopiesLeaveTheVotesToConfirmedOnes`, `TestCopiesThatAreBackAreNoticedBeforeTheNextScan` and `TestManyCopiesThatAreBackAreWithdrawnOnceReadWhole`.
