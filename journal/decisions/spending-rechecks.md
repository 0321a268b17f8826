# Rechecks go where votes are missing

> Waves are as large as the votes that are missing, and liars' claims go last.

## Problem

The [budget](recheck-budget.md) made first losses late, which was never to happen, and `meshlab attacks` missed its row on mass losses. We traced each late copy: when it was
hit and claimed, its votes in each slot, and what else its provider's room went to.

| what the traces showed | change |
|---|---|
| Waves grew with time, so under a backlog everyone rechecked the oldest claim: 188 votes a loss, where 120 decide. | A wave is as large as the missing votes, and is drawn afresh. |
| Refuting doubted accusers took a quarter to a third of the reads. | They go last. |
| That made things worse, 17 first losses late of 81 for 4. Providers that refuse `f + 1` auditors had made half of the honest ones doubted. | Mistakes that more than `f` accusers share cast no doubt. |
| A silence in the third slot from the end was claimed in the next, which left one slot and two reads for the votes. | There it is followed up at once, and two silences make a claim. |
| An auditor's rechecks took the room of its own follow-up. | The follow-up goes first: others can vote, and nobody else can make it. |
| A liar's old claim on a copy held back the true one. | Doubted claims hold nothing back. |
| All auditors claimed the least troubled providers' copies first. Claims were repeated, and other providers' came in the last slots. | No common order, beyond first losses. |
| Where silences outlast slots, a waiting recheck held its provider's whole room. | It holds its share for one slot. |
| Reports of damage were queued faster than they were read, and expired. | They stay in turn, and spot checks leave them one read. |

## Results

Cases of `meshlab attacks` with a third of the roster lying, on one seed. The changes were not each measured alone.

| late | before | now |
|---|---|---|
| **31 auditors with one run each:** first losses | 5 of 81 | 0 of 81 |
| other losses, at providers with three | 18 of 139 | 3 of 140 |
| repairs | 653 of 1,740 | 625 of 1,740 |
| **300 auditors:** first losses | 0 of 81 | 0 of 81 |
| other losses, at providers with three | 25 of 217 | 16 of 217 |
| repairs, at providers with three | 1 of 120 | 1 of 120 |
| at providers with 27, and as many new losses | 592 of 1,620 | 328 of 1,620 |
| 30,000 lost at once: hit, yet passing after two epochs | 3 of 29,829 | 0 of 29,827 |
| of those, confirmed in the first verdict | 15,615 | 19,287 |

Two rows stay measured only, because the cap on load decides them. A provider with one run has room for 4,020 reads an epoch from 201 honest auditors, and a loss or a repair takes at least 240.
So 27 of each need over three epochs, and three losses that are hit in one late slot cannot all be in that verdict.

With 31 auditors, one-minute epochs, and 50 of 1,000 providers silent on 15% of their copies, in virtual time:

| marked, of 2,194, after epoch | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| before | 39 | 172 | 258 | 334 |
| with [sound evidence](evidence-of-loss.md) and the new waves | 1 | 65 | 100 | 154 |
| failures count for less where copies are being lost, and a decided recheck ends | 3 | 106 | 174 | 256 |
| waiting rechecks hold less room | 1 | 116 | 209 | 321 |
| and half as many claims again are open | 1 | 108 | 233 | 376 |

So it starts later, and then marks 140 an epoch for 76. That is still slow. A third of this mesh's 100 reads a slot are spot checks, and a loss takes about 85 reads.

One run on real processes marked 1, 116 and 216 after three epochs, **against 286 before**. Providers got 1.08 to 1.10 requests for each observation.
The busiest got 3.1 to 3.3 times its plan in a slot, counted on arrival, and we did not trace the excess.

## Wrong guesses

- Letting rechecks overbook the budget changed nothing, since each provider's room was what bound.
- Claiming first where the fewest claims wait is one more common order. The first verdict had 13,305 of the 30,000.
- Later waves were first a shifted window of one order of seats, and so often lay inside the wave before.
