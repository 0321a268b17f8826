# Liars cancelled a sound provider's pay by not reporting on it

**Found by** [an independent review](../../runs/review-of-rules-7.md), by a model, before rules 7 were released.

**How it showed.** With 51 of 300 honest auditors down, 99 liars left a perfect provider out of their reports. It had 150 reporters and no accuser, and earned nothing in that epoch, against promise 6.

**Cause.** A row needed reports from over half of the auditors. That had stopped a covering liar and one honest accuser, of four auditors, from paying a dead provider.

| for a row with more than `f` reports, and at most half | liars keep silent | liars cover |
|---|---|---|
| nothing | **no pay** | no pay |
| the `f`+1-th lowest share | full pay | **full pay** |
| the `f`+1-th highest share, which we chose | full pay | what the best honest report saw |

**Cost.** With that few reports, a provider that drops reads and has liars covering for it gets its luckiest honest share.

**Test.** `TestARowWithFewReportsEarnsWhatMoreThanFAuditorsSaw`, which fails without the fix. The audit simulation now bounds such rows by the honest shares, where it had wanted no pay.
