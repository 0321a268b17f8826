# In a large loss, missing copies that auditors had met stayed unmarked

**Found by** an independent test of the journal's admissions, by a model. [The first fix](../providers/patrol-forgot-missing-copies.md) mended only small losses.

**How it showed.** A stock server lost 600 of 1,500 copies under four real auditors. Of 294 that it had answered 404 for, 109 were not marked two verdicts later.

**Causes.** Most runs there end early, so about a fifth of the provider's reads went to the patrol. It kept meeting new missing copies, while the votes on known ones lacked room.
And what it met waited behind all rechecks, newest first, and expired.

**Fix.** While a provider's losses wait for tests or votes, the patrol keeps one read a slot and gives the others to those. What it meets waits with other refusals, oldest first, and does not expire.

| | met | late | marked | reads |
|---|---|---|---|---|
| 7 auditors in virtual time, four verdicts: before | 291 | 137 | 218 | 7,308 |
| after | 187 | 0 | 268 | 7,357 |
| 4 real auditors, five verdicts: before | 294 | 109 | 238, in an earlier run | |
| after | 188 | 0 | 277 | |

So marking is about a fifth faster, and the larger part of the gain is that fewer copies are met before their turn. The others are suspect meanwhile, as before.

**Its test then failed in 2 of 24 runs,** by one copy, and the reads of such copies showed two more faults:

- Votes that came just after a claim's last epoch count in no verdict, but auditors took the copy for lost on them, and so did not claim it again. They now ignore such votes: `TestVotesThatComeAfterAClaimsLastEpochMakeNoCopyCountAsLost`.
- Claims waited until nearly their end, partly because a wave of rechecks was rounded up, to five auditors for four votes. It is now rounded down while many wait. Four verdicts then mark about 305.

Claiming strictly oldest first changed nothing, and was not kept.

**Failed attempt.** Dropping what the patrol meets at a provider that is sure to fail, as before, left 24 of 196 late.

**Cost.** A provider in that state gets fewer patrol reads, so a small mesh notices its death a little later. Its load in all is the same.

**Test.** `TestInALargeLossRefusedCopiesAreMarkedInTime`. With one run from each auditor, [the cap on load](../../limits/votes-under-the-cap.md) leaves no fix.
