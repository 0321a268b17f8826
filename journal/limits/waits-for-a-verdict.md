# Three waits for a verdict that have no bound

Promise 5 lets a verdict be late. Ending any of these waits would break promise 1 or 3.

**After a long outage the mesh needs the archive's word.** A quorum starts with verdict 5 in epoch 50, and reaches nobody else. In one world the mesh was off. In the other they were replaced in epoch 8, the mesh went on, and their disks were rolled back whole.
They see the same. Signing epoch 6 is right in the first, and a second root in the other. So somebody outside must speak, and the archive's key is the only one outside the roster that the mesh trusts.
A short outage has the same two worlds, and there the mesh goes on, since any later verdict was signed by a roster that it can ask. Where to draw that line is a choice. So is having only one such key: if it is lost, the mesh must be founded anew.

**The latest verdict is gone everywhere.** Each verdict is computed from the table before it. If that table and its input set are gone, only hashes are left, and they cannot be inverted.
Closing the epoch again gives a second root, and going on without the table gives a verdict that nobody can recompute from it.

**Liars can fail rounds.** No agreement ends within a fixed time if messages can be delayed for any time, even with one crash (Fischer, Lynch and Paterson). When `f` abstain, every honest auditor is needed for a quorum, so the slowest sets the wait.
Once messages are timely, a round fails only if a liar wins its lottery, so by calculation ten in a row fail once in 59,000 times. Taking turns in a fixed order would give a bound, but one of `f` rounds that liars could use up.
This says nothing of how long a round can be made. An attack that adapts to [the timers](../decisions/round-timers.md) has still not been tried.

**Tests.** In that order: `TestKnownBugAfterALongOutageAMeshWithoutTheArchivesKeyStaysStopped`, `TestKnownBugAMeshWhoseLatestVerdictIsGoneEverywhereStaysStopped` and `TestKnownBugALiarFailsAsManyRoundsAsItWinsInARow`.

## Attempts

**The operators' word in place of the archive's.** We let an auditor take a word under its own key, and ran whole auditors in virtual time. Four that had been down for five epochs went on without the archive.
But three retired founders, put back from a backup and cut off from their successors, then gave epochs 2 to 5 second roots. A wrong word of the archive does the same, but the archive signs every change of roster, and retired operators need not know of one.
It also failed `TestOnlyTheArchivesNewestKeyGivesTheWord`, and was dropped. A spare key needs a new field in the charter, whose format is frozen, and was not built.

**Turns after two lotteries.** From round 3 we gave the best rank to each seat in turn. The test's liar then failed two rounds and not six. But liars in neighbouring seats get their turns together. In the simulated world, with 31 auditors:

| | lottery | turns |
|---|---|---|
| `BenchmarkDelay/seesaw`, 300 seeds: median | 1.0 s | 1.0 s |
| the same: worst | 4.9 s | 6.55 s |
| the two `seesaw+laggard` rows of `TestRoundsThatLiarsWinCostLittle` | within 7.9 and 9.75 s | 10.9 s, so both fail |

With every second auditor still ranking by the lottery, as during an upgrade, 5 of 100 seeds had not decided after a minute. It was dropped.
