# One missing copy failed a daemon that makes no statement

**Found by** [an independent review](../../runs/review-of-rules-7.md), by a model, before rules 7 were released.

**How it showed.** A daemon lacked one copy of 20, on a real mesh of four auditors. It failed that epoch in 6 runs of 10, and in none of 9 at `581b1067`. Every new daemon under rules 6 would have been hit, since it makes no statement there.

**Cause.** A daemon no longer proves a loss to a challenge, so auditors took its prompt "no such item" for silence. Silence is tested slowly, since a slow disk or a dropped packet can explain it. Meanwhile the copy stayed in the draw, and ended too many runs.

**Fix.** The answer has two meanings, and auditors now keep them apart. In batches and votes it is silence, so no format or score changes, and the copy is never lost. For the speed of claims, rechecks and trials it is a refusal, as hearsay from relays already was.
It counts so only if it came directly or through all of two or more relays, and during a move only if neither address may have the copy. So one relay cannot use it to have a slow copy marked. Earlier auditors still test it slowly, and cast the same vote.

| | before | after |
|---|---|---|
| challenges that met 12 missing copies, in virtual time; about 50 meet copies with bad data | 124 | 48 |
| real runs in which the provider failed | 6 of 10 | 0 of 12 |
| verdicts by which a liar that claims the loss and forks delays it, on a real mesh | 2, in 3 runs of 3 | 1, in 6 runs of 6 |

**Test.** `TestADeclinedCopyLeavesTheDrawAsSoonAsOneThatGivesBadData`, which fails without the fix. `TestOneRelayCannotDeclineACopyForItsProvider` and the test of a move fail without their guards.
