# A loss whose claim ran out of time waited through the backlog again

**Found by** `TestInALargeLossRefusedCopiesAreMarkedInTime`, which failed in 8 of 500 runs, by one to four copies.

**Cause.** We logged every read of the late copies. In a large loss, a claim waits about an epoch for its rechecks. So one from an epoch's last slots could reach its last epoch's end with too few votes.
Its accuser then claimed the copy again, and that claim went to the back of the same queue.

**Fix.** Auditors remember the losses whose claims a verdict has dropped with no vote against them. They recheck a second claim of one before the provider's other losses, within its accuser's share.
The test's scenario then failed in none of 1,168 runs.

**Failed attempt.** Auditors go on rechecking an expired claim until the verdict arrives, which is two slots in this test. With that stopped, 3 of 433 runs failed, so it was not kept.

**Left.** In one of the eight failures, a copy that was met in the last slot of its epoch was first claimed over an epoch later, since its provider was swamped. The fix does not reach that case.

**Test.** `TestALossWhoseClaimRanOutOfTimeDoesNotWaitThroughTheBacklogAgain`.
