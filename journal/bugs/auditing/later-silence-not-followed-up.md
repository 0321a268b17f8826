# Silence that an ended run met was never followed up

**Found by** [an independent review](../../runs/review-of-rules-7.md), by a model, which traced a miss in the attack table.

**How it showed.** A challenge met a silent copy, and the copy was still not marked a verdict after it was due.

**Cause.** From rules 7 on a run goes on after silence, for pay. The examiner heard of the bad data that it met then, and not of silence.

**Tried, and taken out again.** The examiner also kept such a range and tested it, if the provider has served a read since its last failure. So a provider that was down cost no further read.

| `meshlab attacks`, 60 liars, seeds 1 to 5 | before | after |
|---|---|---|
| lost copies hit, and still not failed a verdict later, of about 1,400 | 1, 3, 5, 3, 1 | 1, 0, 1, 1, 1 |
| copies one verdict late where a provider lost many | 32.1% | 32.1% |
| the first row with 99 liars, seed 1 | 1 | 0 |

At seed 1 we compared every row, with 60 and 99 liars, and none that met its target now misses it. Those runs had 2 epochs of the attacks on scoring, which this code has no part in.

**Still missed.** The target is none. We logged the reads of the four copies that are left. Each was silent, at a provider with one run that had lost 27 copies at once, and each was followed up and rechecked by many auditors.
They appear to wait for [the cap on that provider's load](../../limits/votes-under-the-cap.md).

**Why it went.** Those follow-ups come out of the budget that confirms losses. In `TestReadsBesideChallengesStayWithinATenthOfThePlan`, which wants 80 confirmed, the mean of 24 runs fell from 85 to 81, and six runs failed against one.
So it delayed a twentieth of the marks when many providers lose copies, to hasten nine in 7,000 otherwise, and still missed the target. Following up only with budget to spare might keep the gain.
The change and its test are in `experiments/latersilence`.
