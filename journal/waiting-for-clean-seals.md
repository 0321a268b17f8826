# Waiting for a quorum of seals without a forker's

## Problem

With 300 auditors, `open-forks+abstain` closed in over 5 s, and the target is 3. [The last entry](drafts-before-cutoff.md#a-fresh-lottery) blamed agreement, which was only the symptom.

    go test ./internal/agree/replica -run xxx -v -bench 'Close/^open-forks\+abstain$' -benchtime 1x -auditors 300 -uneven -lottery fresh

A trace of each offer showed the cause. Forkers' seals completed a quorum 0.45 s after cutoff, which started a wait of 0.6 s for better ones.
A quarter of the honest auditors sealed only at about 0.7 s, and the echoes of their seals were in by 1.35 s. So about half offered a value with forkers' seals, nearly each a different one.

Round 1 was slow too. Everyone asks the best proposer for some 50 kB, and asked again every 0.5 s while the answers were still on its line.

## Changes

Virtual time, one run each on a busy machine, for the slowest honest auditor. Each change is alone.

| | different offers | last offer, s | decision, s | wait, s | processor in the close, s | proposals received, MB |
|---|---|---|---|---|---|---|
| before | 108 | 1.38 | 4.67 | 5.11 | 2.10 | 2.96 |
| ask a seat for its proposal again only after 8 ms for each seat | 120 | 1.38 | 4.14 | 4.28 | 1.87 | 0.97 |
| **wait up to 1.8 s for seals without a forker's, if enough such seats are connected** | 1 | 1.37 | 1.64 | **2.28** | 1.15 | 0 |

Both are kept. The last offer came no later, so here the longer wait cost nothing.
It costs up to 1.2 s when forks are proved, and so many other connected auditors do not seal that the quorum needs a forker. That takes over `f` faults.
The first change costs up to 2.4 s at 300 auditors if a request is lost with its connection, and nobody else holds the value.

## What remains

The roofline is still about 0.9 s. Liars that split the offers in another way still cost about 3 s in round 1.
