# One newcomer's death after adoption stopped the mesh

**Found by** the project's own notes, and shown by an independent test of open leads, by a model.

**How it showed.** Three auditors were added to four, and one of them ran. That made a bare quorum, and it died after the adopting verdict. Removing all three could not help, since an adopted roster has its epoch.

**Cause.** Newcomers that had never run could use up all the room for faults.

**Fix.** If a new or altered record is not ready, the roster must have half of `f` to spare, rounded up, or as many as the present one. More than `f` failures after adoption still stop any mesh.

**Cost.** In a small mesh such a change waits for every new record, and later changes wait with it.

**Tests.** `TestAbsentNewcomersMayNotLeaveABareQuorum`. `TestARosterThatCouldNotCarryOnWaitsUntilItCan` expected adoption with a bare quorum and an absent newcomer, and now starts both.

**Options that lost.** Requiring every new record would let one broken newcomer of 50 hold up all changes. Cancelling an adopted roster would change the terms of an epoch that has begun.
