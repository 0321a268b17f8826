# Rechecks within a tenth of the plan

> Rechecks go in waves, within a tenth of the plan. *Its test is superseded by [evidence-of-loss](evidence-of-loss.md), and its waves by [spending-rechecks](spending-rechecks.md).*

## Problem

Every auditor rechecked every claim, with up to five reads, and followed up every failure. With 800 providers silent on a part of their bytes
that was half as many requests again as there were observations. The limits are now a tenth of the plan, and three times a provider's planned rate.

The second is the tight one. A provider with one run has room for two more reads from each auditor in a slot.

## Fewer voters

Auditors recheck in waves and stop once the votes decide. The question is when that is. Results are from the cases of `meshlab attacks`, with 10 of 31 auditors lying.

| stop, and let the claim stand, at | result |
|---|---|
| more than `f`, and fewer refute (the old rule) | liars and one unlucky recheck suffice once few others vote: 1 intact copy failed |
| a majority, or a lead of more than `f` | liars refute after the honest have stopped, and undo it, so first losses were late |
| **more than `f + f/5`, and fewer refute** | 0 intact copies; liars cannot undo it, and need `f/5` unlucky rechecks to fake it |

With the margin, one patient silence and a control are enough on a large roster, which fits one slot. The same on 31 auditors failed 5 intact copies
of providers that drop 2%, so rosters under 100 ask again. They have the runs for it, at the default `min_runs`.

## What wasted a provider's room

Each of these made first losses late, and none showed until the simulation had both liars and the cap.

- Liars' claims were handed the room before the follow-up that would have found a true loss. A waiting follow-up now keeps it.
- Spot checks that waited for room piled up on it. They now choose a ticket whose provider has room to spare, or are left out.
- Up to 15 auditors claim one copy, each claim had its own waves, and the votes were split. Only the oldest is rechecked now.
- One wrong claim made an accuser doubted. A provider that drops 30% does that to every honest auditor, so three an epoch are forgiven.

## More claims than the budget

On real processes, 50 of 1,000 providers stayed silent on 15% of their copies, with 31 auditors, one run each and one-minute epochs. Single runs:

| | requests for each observation | losses marked after epochs 1, 2, 3 |
|---|---|---|
| the budget alone | 1.07 to 1.09 | 40, 182, 238 |
| waves spaced by how long a silence takes | the same | 45, 181, 228 |
| and an auditor claims only what its share can decide | the same | 37, 179, 286 |

The waves were the wrong guess. The input sets showed some 300 claims with about 7 votes each, where 13 are needed, and most of them then expired.
With hourly epochs the same limit does harm, so it applies only where a silent recheck outlasts a slot. Of 30,000 copies lost at once, with 99 of 300
auditors flooding, 3 were hit and still passing after two epochs without it, and 1,282 with it. Before there was a budget it was none.

At one-minute epochs the 2,250 losses take about 20 epochs. A daemon that owns up takes one.

## What the budget costs a small mesh

The unit test's mesh of 31 now has ten times the runs. On its old setup, with one run, the cap on a provider's load makes losses wait:

| late cases | first release | with the budget |
|---|---|---|
| lost copies that were hit, and not failed in time | 0 of 1,053 | 279 of 873 |
| a provider's first loss | | 5 of 81 |
| repaired copies still failed after two epochs | 0 of 1,740 | 653 of 1,740 |
| mass loss: hit, yet passing | 0 of 518 | 10 of 542 |

Whole losses confirmed within 8 epochs rose from 53% to 68%. With ten times the runs, large providers still have 54 of 1,799 late.
At 300 auditors, providers with few losses have 2 of 112 late, where the first release had none of 1,197. A first loss was meant never to be later than before, so this is a miss.

## Slow is not lost

A failure counts only beside a control that is served at once. For silence the control must also be prompt, and as long an answer:
otherwise a path that drops large packets loses every large item. The control is a fresh range each time. Reusing one that had passed would be cheaper,
but it would come from the provider's cache, and make a saturated disk look prompt.

The price: a provider whose only copy is gone has no control, so it fails and the copy stays suspect.

## Votes

In version 2 a vote on all of a batch's claims takes 1 byte instead of 7, or 11 with its tag instead of 17, and claims that a verdict carries need no tag.
Dropping the tag from a voter's second vote on a batch was considered and left: after a restart the two could be about different versions.
