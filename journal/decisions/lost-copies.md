# A loss stops the draws, and a provider may own up

> From rules 7 on, [statements](unserved-copies.md) replace admissions and withdrawals.

## Problem

One lost file failed its provider in every later epoch, because challenges went on hitting it. Losing a quarter of 40,000 copies
had 1,241 marked after three epochs, and `repair` moved the 30,000 intact ones. Each loss took a claim and a recheck by every auditor.

## Telling what was asked, once some copies are passed over

A position in a batch must still expand to one range, for tickets and for `explain`.

| design | bytes | what goes wrong |
|---|---|---|
| report the challenge as not asked | 0 | a provider that has lost a quarter is never verified |
| the batch names a verdict, and its losses are skipped | 2 | a reader needs that old table. The verdict comes a slot or two into the next epoch, which at a quarter lost ends 44% of the runs; rule 2 fails at 45%. |
| the batch lists every redraw | 3 each | releasing a tenth of all copies costs 17 kB a batch |
| **releases by a catalog version, losses by a list** | 1, and 3 for each lost copy hit | chosen |

Sizes are calculated. With the list an auditor may act on anything that it knows, so it stops as soon as it hears an admission or decisive votes.
That opens one trick: a liar shows everyone an admission, and forks to keep it out of the verdict. So one that goes missing makes auditors wait for verdicts about that provider.

A ticket's salt is the first lot, whatever is redrawn, so trying draws on cached chunks gives an idler nothing new.

## The admission

Ranks in the provider's order would take 4 kB for 10,000 copies, and IDs take 320 kB. IDs were chosen: the daemon gets its list from
auditors that it does not trust, and a rank means nothing without the order. A share of 65,536 copies an epoch bounds the cost.

It counts only in the epoch that it names. Allowing the next one too would let a liar replay it just after a repair.
A copy that is damaged in the middle passes the check for repairs, so the daemon admits it in every epoch, and that outranks a restoration.

On real processes, all 10,000 were in the first verdict, whose input set was 372 kB, and no intact copy moved.

## What owning up pays

`meshlab attacks` has twins lose the same copies. Pay over six epochs, against owning up at once, with 31 auditors of which 10 lie:

| | a fifth of 100 lost | a hundredth of 1,800 |
|---|---|---|
| never | 85.2% | 99.70% |
| an epoch late | 83.2% | 99.53% |
| only the copies that were hit | 98.7% | 99.76% |
| intact copies too | 95.5% | 99.81% |

## Wrong guesses

- A release clears a loss, and a provider that keeps nothing is still drawn from, so that it can be paid. Together those punished the loss again.
  The history checker found it. Auditors now remember a loss until its release is in force.
- Four failed controls in a row seemed proof of a shut-out. With a quarter lost and 1,725 runs, every auditor meets that. Any pass now cancels it.
