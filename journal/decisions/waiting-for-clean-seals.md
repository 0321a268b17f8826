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

## Sealing without a wait

The late seals were waiting for batches that a liar had claimed and did not deliver. That wait only serves to make seals alike, and once forks have made the drafts differ, nothing can.
So an auditor then seals at once. The batch is still in the set, through the seals of those who hold it.

| one run each | last seal, s | median offer | decision | wait |
|---|---|---|---|---|
| `open-forks+abstain`, with the longer wait alone | 0.71 | 1.30 | 1.64 | 2.28 |
| with all three changes | 0.11 | 0.61 | 1.72 | **1.97** |
| `bad-day`, from the last entry | | | | 1.75 |
| with all three changes | 0.11 | 0.38 | 0.66 | **1.44** |

With abstaining liars the decision came no sooner, since it needs the slowest offer, at 1.42 s. So that row's gain may be noise.

## What remains

The roofline is still about 0.9 s. Liars that split the offers in another way still cost about 3 s in round 1.
In a trace of two auditors, 1.4 s of that went by before they held the best proposal. By then each was fetching five, and the two votes took 0.8 s beside those.
