# A provider that was listed again was told to delete its store

**Found by** the author of [an earlier fix](second-leave-says-delete.md), a model, from the code. An independent test of the operator's tools, by a model, then showed it on real processes: a volunteer that followed the advice lost 10 of 20 files. With the fix, that script restores all 20.

**How it showed.** A retired provider was listed again, by the archive or by a request that its restored folder had forgotten. It could get copies at once. Until the next verdict, `status` and its page still said that it may delete its store.

**Cause.** The advice went by the latest verdict and the folder's own requests. Neither has a change that auditors hold and have not adopted.

**Fix.** The advice also needs a quorum of the auditors to hold no later change that lists the provider's key, or any other key that the folder records. Pruning asks the same about each copy.

**Cost.** The advice needs a quorum to answer, also with `--only`. Without one, `status` says to keep the store and exits with 1, and `leave --wait` goes on waiting. It reads the changes since the verdict, but only once all else says that the provider has left.

**Left.** No advice can foresee a return that no quorum has been sent yet. The archive releases nothing on the strength of such a copy, since no verdict has verified its holder.

**Test.** `TestAProviderThatIsListedAgainIsNotToldToDeleteItsStoreBeforeAVerdictShowsThat`. Three of its six cases fail without the fix, and the others are controls.
