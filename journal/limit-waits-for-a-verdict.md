# Three waits for a verdict that have no bound

Promise 5 lets a verdict be late. Ending any of these waits would break promise 1 or 3.

**After a long outage the mesh needs the archive's word.** A quorum starts with verdict 5 in epoch 50, and reaches nobody else. In one world the mesh was off. In the other they were replaced in epoch 8, the mesh went on, and their disks were rolled back whole.
They see the same. Signing epoch 6 is right in the first, and a second root in the other. So somebody outside must speak, and the archive's key is the only one outside the roster that the mesh trusts.
A short outage has the same two worlds, and there the mesh goes on, since any later verdict was signed by a roster that it can ask. Where to draw that line is a choice. So is having only one such key: if it is lost, the mesh must be founded anew.

**The latest verdict is gone everywhere.** Each verdict is computed from the table before it. If that table and its input set are gone, only hashes are left, and they cannot be inverted.
Closing the epoch again gives a second root, and going on without the table gives a verdict that nobody can recompute from it.

**Liars can fail rounds.** No agreement ends within a fixed time if messages can be delayed for any time, even with one crash (Fischer, Lynch and Paterson). When `f` abstain, every honest auditor is needed for a quorum, so the slowest sets the wait.
Once messages are timely, a round fails only if a liar wins its lottery, so by calculation ten in a row fail once in 59,000 times. Taking turns in a fixed order would give a bound, but one of `f` rounds that liars could use up.
This says nothing of how long a round can be made. An attack that adapts to [the timers](round-timers.md) has still not been tried.

**Tests.** In that order: `TestKnownBugAfterALongOutageAMeshWithoutTheArchivesKeyStaysStopped`, `TestKnownBugAMeshWhoseLatestVerdictIsGoneEverywhereStaysStopped` and `TestKnownBugALiarFailsAsManyRoundsAsItWinsInARow`.
