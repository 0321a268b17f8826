# Marking nearly stopped when many copies were gone, and losses and repairs were late

**Found by** an independent test of the journal's admissions, and a review of eased tests, each by a model.

**How it showed.** A stock server lost 600 of 1,500 copies. Eleven verdicts marked 16, and copies that had answered "not found" went on passing.
On the first release's mesh, of 31 auditors with one run each and 10 liars, 147 of 869 losses that were hit were late, and 621 of 1,740 repairs.

**Causes, and fixes.** We traced each late copy, and what its provider's room went to.

| cause | fix |
|---|---|
| Controls were drawn at random, so a provider that had lost 40% looked like one that drops 40%. Each vote took many reads, and claims expired. | The control is a *witness*, a copy that was lately served. Its failures count as chance, and other copies' no longer need to. |
| A refusal was forgotten if it met a control, a spot check, or a run that had just failed. So was a claim that expired, and one whose follow-up ended in a shut-out. | Each is kept, up to 64 a provider, and tested once the provider serves again. |
| Those finds exceeded the cap of `runs + 1` claims. | Rules 4 allow `2 × runs`, and sweeps use only half. |
| Sweeps piled up, and took all of a provider's room before the follow-up of a challenge was due. One waited for six slots. Rechecks that were half done did the same. | A follow-up keeps three reads from all other exams. A sweep waits for open claims, and for the end of an epoch's second half. |
| Restorations, being older, went before new losses. | Losses go first. |
| A vote on a restoration took two reads, and liars' claims took the room of the search for more. | A [small copy](damaged-copy-restored.md) takes one. Doubted claims leave the search its room while restorations are open, and it tries four times as often once a copy is back. |
| A silence was followed up at once only in two slots. | It is in five. |

The bound on a provider's load and the budget of a tenth are as they were.

With 39% gone and 7 auditors in virtual time, four verdicts mark about 200 copies, for 33. On real processes five mark about 220, for 11, and none that was refused is over two verdicts late.

**Cost.** Sweeps are slower where room is short. On that mesh 57% of whole losses are confirmed within 8 epochs, for 68%. The first release had 53%.

**Tests.** `TestMarkingGoesOnWhenManyCopiesAreGone`, `TestEveryCopyThatWasRefusedIsLostTwoVerdictsLater`, `TestAClaimThatExpiresIsMadeAgain`,
`TestAFewRepairsAreInTimeAndNoLossIsTwoVerdictsLateUnderTheTightestCap`.

**Tried, and not kept.**

- A single witness, trusted after eight passes in a row, marked 1 intact copy in 3,294 false claims. Now every failure of a witness stays in the sample that the test goes by.
- Rechecking out of turn with whatever room is left made 12 losses late for 15, over six seeds, and had the whole roster recheck every claim.
- Sizing the first wave for `f` liars made it 13.
- At first, 5 of 160 providers that refuse `f + 1` of 300 auditors from the eighth slot on passed in `meshlab attacks`. Their claims swamped them, so the follow-up lost its room. It now keeps it until the provider serves again.

**What is left.** On the first release's mesh 165 of 1,620 repairs are late at providers with many, and none at those with a few. A copy of over 16 KiB takes two reads a vote.
None was late while voters read those whole, but that [filled slow lines](damaged-copy-restored.md). `TestKnownBugManyRepairsAreLateUnderTheTightestCap` shows it.

There, between 1% and 3% of the losses that are hit are one verdict late, and none is two. With 300 auditors and 60 liars it is 225 of 1,367, all at providers with many losses. We did not trace those.
`TestKnownBugSomeLossesAreAVerdictLateUnderTheTightestCap` shows that.
A copy that is hit in the eighth slot has two slots for its votes, in which the cap on load leaves each of 21 honest auditors four reads. A vote takes two reads, or three on a silent copy,
and a claim takes 13 votes. So a silent copy and any other that are both hit then cannot both be decided, in whatever order. Only a higher cap or less evidence for a vote would end that.
