# When the peers come back before the providers

> Widespread silence on the return from a break is only disputed.

## Problem

After a split or a power cut, auditors can have their peers back while providers are still out of reach. The link is proven, so every silence counts.
The [cut-off rule](rules-3.md#an-auditor-with-peers-and-no-provider) measures an auditor against providers that more than `f` others reached, and there are none.
With seven auditors and providers 0.8 or 1.6 slots late, every perfect provider failed, undisputed. It would have lost its pay and score, and its copies to repair.

## What cannot be told apart

Take two worlds with the same split. In one, the paths to the providers heal a slot after those between auditors. In the other all paths heal together, and the providers
are down for that slot. Every auditor sends the same packets and gets the same answers in both. So the input sets are equal, and so are the verdicts, under any rules.

In the second world the providers fail well over a tenth of the honest challenges, and promise 4 has them marked failed. So they are marked failed in the first world too.
Voiding those reads is no way out: a run ends at its first failure, so the set is also that of providers which stay down to the end of the epoch.
What is left to choose is the cost. A failure that is *disputed* keeps promise 4, and costs a good provider nothing in the end, as promise 6 asks.

With no break before it, the same argument ends differently. A quorum made its challenges and all met silence, and that must stay an outage.
Otherwise one operator's providers could take every other epoch off, and be paid.

## The rule

An auditor is cut off if, while away after a break, it met silence from over a tenth of the providers that others reached.
If no provider was reached by a whole quorum, those that had not failed before stand in.
[Scoring](../../docs/concepts/scoring.md#standing) has the exact words. No read is voided, and the consequence is the one that *cut off* already had.

| choice | the other option | why |
|---|---|---|
| In scoring. | The link waits for a first pass after each break. | That voids by outcome, and needs a timeout for providers that are really gone. |
| A break is a slot with over a tenth of the runs not asked. | Over half. | We built that first, and a review showed cuts of up to 0.7 slots failing every provider. At hourly epochs those are the usual cuts. |
| | Any run not asked. | A busy auditor skips a few in every slot, so an outage of most providers would stay disputed for ever. |
| Runs that were never asked prove no break. | They count. | A provider that has lost every copy is not asked, so it could make breaks. |
| Over a tenth of the providers. | Three-quarters, as over a whole epoch. | With one run each, providers half a slot late are silent to half of the auditors. All would still fail. |
| Of those reached, where a quorum reached one. | Always of those that had not failed. | We built that first. But two dead providers of six are then only disputed after a split, though every auditor reached the other four. |
| | Where over half were reached. | We built that second. Seed 6,048 of the simulation then left dead providers disputed after a calm epoch, in which two others had served everyone. |
| | Any silence on return. | A lone dead provider would then be only disputed after each split. |
| The verdict lists who is still away. | Each epoch stands alone. | A split that ends near cutoff leaves the next epoch with silence and no break. |
| Only a break of that epoch puts it on the list. | It stays listed until it has a pass. | Providers that never return would be disputed for ever, and paid for it all if they did. |

## What it gives away

Providers can make a break only once, by losing every copy in a tenth of the runs. Liars can only where they and the missing auditors can break the link, and then they
can already hide an outage in the break itself. So the gain is small: if providers die during a split, and no quorum reaches any other, their failure is proven up to two epochs later, and those
that are back by then are paid.

If a quorum has even one provider back, the auditors had the network, and the others' lateness is their outage. Among thousands, one will often be back first.
That is the price of proving a dead provider's failure in the first calm epoch: the two input sets are the same, and here promise 6's premise fails.

A cut does not show if it voids under a tenth of each slot: at hourly epochs about 30 s, or 65 s if it falls evenly on two. Silence that follows it is an outage, and fails providers
if it is over about 45% of a slot, which is 160 s. An auditor that is deaf for under a tenth of a slot is not cut off, and counts towards `f`.
