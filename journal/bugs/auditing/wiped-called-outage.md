# A wiped provider looked like an outage

**Found by** a review of eased tests, and an independent test of the journal's admissions, each by a model.

**How it showed.** `explain` said the same of a running daemon with a wiped store as of a dead one, and the explorer said "Looks like an outage". Two tests had been changed to expect that.

**Cause.** A daemon cannot tell a wiped store from one that is not mounted, so it answers 503 and calls no copy missing. A batch recorded that as silence.

**Fix.** The daemon says that it has no store at all, by a header. A challenge records that as bad data, which it is: the provider answered, and lacked the item.
Every other read still takes it for no answer. So no recheck confirms a loss by it, no client reports damage, and copies are marked only once the operator accepts the loss.

A fifth outcome in the batch was the first plan. It needs a new version of the batch in three implementations, and scoring would not use it. A plain 404 would have had auditors mark the only copy of an unmounted disk.

**Cost.** An unmounted store reads as data loss too, and a few of its copies may be suspect for two epochs. Auditors of earlier releases still report silence.

**Tests.** `TestADaemonSaysWhenItsWholeStoreIsGone` and `TestNoStoreIsBadDataOnlyForAChallenge`. The tests of `explain` and of the demo in the browser have their first assertions back.

**A regression,** found by an independent test of the fix, by a model. The only copy on an unmounted disk was marked lost, since an epoch of such challenges proved it whatever the recheck met.
The recheck must now meet bad data too: `TestTheOnlyCopyOfADaemonWithNoStoreIsNotLost`.

**Another,** found in the same way. After a power cut, a daemon that started before its disk was mounted failed undisputed, since only a silent late return is spared.
One whose store has been absent since it started now says so only after two epochs: `TestADaemonThatStartsBeforeItsDiskIsOnlyUnavailableAtFirst`.
