# Liars can foretell the draw of held jobs

**Found by** a review of the documented limits, by a model. **Fixed in rules 7,** by [the client's countersignature](../../decisions/providers-repeat-records.md#the-draw-of-held-jobs). The attempt below failed.

**Cause.** Each draw uses one auditor's seed, which that auditor knows beforehand. With a third lying, both draws are theirs in about one verdict of nine.

**Attempt.** Each draw hashed two seeds, each the lowest under an order of its own. Liars must then own both to foretell it. But they also get more results to choose from, by keeping batches back.
Simulated in 2,000 runs with 16 auditors, of which five try every set of their batches:

| draws | liars foretell all | pay is freed with one result in ten wrong | holds in 20 epochs |
|---|---|---|---|
| two, of two seeds each | 1% | 90.1% | 7.2 |
| three, of two seeds each | 0.2% | 85.2% | 10.8 |
| what the tests demand | | under 90% | at most 8 |

With two draws, cheating stops losing money in every verdict. Three are more than a slow line is held to bear. Neither ends the bug, so neither was kept.

A threshold signature as a beacon would end it. That needs a joint key generation at each change of the roster, and a new batch format, which released clients refuse.

**Test.** `TestLiarsCannotTellACheatWhichHeldJobsWillBeDrawn`.
