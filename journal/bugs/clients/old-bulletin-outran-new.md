# An old bulletin outran a new one that came slowly

**Found** when `TestOneHonestServerOutweighsOldAndForgedBulletins` failed once under load, and the cause was traced by a model.

**Cause.** Offers are raced, newest first, and the race widens every 0.4 s. An old offer that had come whole then won at once, though the client had seen a newer head with a quorum's signature.

**Fix.** An older bulletin now waits until every newer offer with a certified head has failed, for at most 2.2 s, and for at most three quarters of the caller's time. A forged head makes nobody wait.

Calling the older bulletin stale after that wait was considered and not done. Reads ignore a stale bulletin, so a liar that held back one list would have left them with none.

**Cost.** A liar that has a certified bulletin before any other server that is asked can delay one search by 2.2 s, where it could by 0.4 s. It is then replaced in the sample. A list that takes longer than 2.2 s still loses to an older one.

**Test.** `TestAnOldBulletinWaitsForACertifiedNewOneButNotForLong`, in virtual time. It replaces the known-bug test, which raced real time with the same delay of 1.8 s. Without the fix the old bulletin won after 0.4 s.
