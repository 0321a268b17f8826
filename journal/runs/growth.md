# Growth to 1,000 auditors, and to ten times the observations

> How an auditor's cost grows with the roster and the observations.

## Problem

An auditor's cost should be at most linear in auditors, and in observations. **It is for outcomes, agreement, scoring and honest
claims. It is not under mass forking, or for the bytes of liars that fill their batches.** No mesh of 1,000 processes was run.

All times are from a busy AMD EPYC virtual machine. Outcomes are generated.

## Closing an epoch

`go test ./internal/agree/replica -run xxx -bench Close/healthy -benchtime 1x -timeout 0 -auditors N` runs the real state machines in
virtual time, at 200 ms round trips. It charges each its real processor time, and fixed amounts for sockets and for a verdict.
A batch is 1.6 kB there, five times a calm one. Figures are for the worst auditor, in one run.

| auditors | cutoff to certificate (s) | processor in the epoch (s) | of that, around cutoff (s) | batches (MB) | other messages (MB) |
|---|---|---|---|---|---|
| 30 | 0.54 | 0.53 | 0.025 | 0.46 | 0.06 |
| 100 | 0.57 | 0.97 | 0.079 | 1.6 | 0.19 |
| 300 | 0.65 | 2.1 | 0.24 | 4.7 | 0.50 |
| 1,000 | 0.97 | 6.3 | 0.70 | 15.8 | 1.7 |

At 1,000 a run takes 22 minutes.

## Opening, holding and scoring

`go run ./growth` in `experiments/`: 40,000 providers, default `min_runs`, one core, and no jobs or claims. Small rosters
make more runs each, to reach `min_runs`. The last row of each half raises it. Times are the median of three runs, and the range.

| dead providers | auditors | observations planned | batches (MB) | largest, and the limit (kB) | opening (s) | held (MB) | scoring (s) | allocated by scoring (MB) |
|---|---|---|---|---|---|---|---|---|
| 1% | 30 | 123 million | 0.3 | 1.8, 162 | 0.06 (0.06–0.07) | 0.5 | 0.10 (0.10–0.12) | 32 |
| 1% | 100 | 134 million | 0.5 | 1.1, 59 | 0.21 (0.21–0.23) | 1.2 | 0.13 (0.10–0.15) | 30 |
| 1% | 300 | 170 million | 1.0 | 0.9, 34 | 0.55 (0.54–0.55) | 3.1 | 0.16 (0.15–0.16) | 35 |
| 1% | 1,000 | 568 million | 3.4 | 0.9, 51 | 1.8 (1.8–1.9) | 10 | 0.36 (0.35–0.37) | 72 |
| 1% | 300 | 1,827 million | 3.5 | 2.2, 244 | 0.74 (0.60–0.76) | 5.8 | 0.32 (0.24–0.39) | 64 |
| 20% | 30 | 123 million | 0.5 | 11, 162 | 0.07 (0.07–0.08) | 0.8 | 0.12 (0.11–0.13) | 35 |
| 20% | 100 | 134 million | 1.1 | 7.7, 59 | 0.22 (0.18–0.22) | 1.9 | 0.15 (0.14–0.15) | 33 |
| 20% | 300 | 170 million | 2.3 | 5.2, 34 | 0.58 (0.50–0.64) | 4.4 | 0.17 (0.16–0.19) | 38 |
| 20% | 1,000 | 568 million | 7.7 | 5.2, 51 | 2.1 (2.0–2.2) | 15 | 0.54 (0.48–0.57) | 84 |
| 20% | 300 | 1,827 million | 6.3 | 12, 244 | 0.62 (0.60–0.95) | 8.8 | 0.62 (0.45–0.65) | 104 |

Our first measurement of the last row was 188 MB and 4.8 s of scoring, with batches that overflowed and lost most of their slot.
That was the design's fault, and [batch-coding.md](../decisions/batch-coding.md) and [scoring-speed.md](../decisions/scoring-speed.md) have the cure. An auditor
without receipts cannot leave ended runs out. If none had any, that row would be 43 MB and 0.74 s (`-receipts=false`, one run).

A connection takes 32 kB more (`go test ./internal/exchange/peer -run xxx -bench FullMesh`), so 32 MB at 1,000.

## Liars that fill their batches

`Close/bloated` and `Close/bloated+forks`, one run each. The budget at 300 is 75 MB.

| a third of the roster, and MB received by the worst auditor | 30 | 100 | 300 | wait at 300 |
|---|---|---|---|---|
| sends batches within 3% of the limit | 13 | 20 | 37 | 0.65 s |
| the same, and gives each peer its own version of the last | 13 | 21 | 39 | 1.6 s |

Under a flat limit of 64 KiB those were 66.5 and 81.7 MB at 300. About 4 MB of each figure at 300 is honest traffic. Jobs add
about 4 MB, and votes on a flood of claims up to 9 MB.

## What breaks first at 1,000

1. **Liars' batches.** The limit has 24 bytes for each peer's votes, so `f` full batches a slot grow faster than the roster: 168 MB an
   epoch at 1,000, by arithmetic. All of it is held in memory. That is within 75 MB scaled to the roster, but with the next item
   it is past the 200 MB of memory set for 300.
2. **Memory without attack.** Batches, connections and scoring's allocations come to about 115 MB in a calm epoch, and 130 MB
   with a fifth dead, before jobs, the collector's slack and the runner. That is linear.
3. **Votes on claims** were quadratic with no attacker, and would have been 117 MB. The mesh now has a [fixed budget](../decisions/claim-budget.md) of batches with claims.
   An ordinary loss of 3,000 copies costs 6 MB, and using the whole budget 39 MB and 0.7 s of settling. Both are linear.
4. **Mass forking is quadratic.** `Close/forks` receives 0.08, 0.45 and 2.5 MB besides batches at 30, 100 and 300, so about 22 MB
   at 1,000. [combined-attacks.md](../decisions/combined-attacks.md) says why it cannot be linear.
5. **Wrong root signatures** add about 1.7 s, since each is then checked singly ([votes.md](../decisions/votes.md)). That is linear.

Providers also get 3.3 times the challenges, since each auditor makes at least one run to each.

## What breaks first at ten times the observations

Nothing that was measured, while auditors are honest: bytes and scoring grow by under four times. The challenges themselves
take ten times the processor. The limit on a batch grows with the runs, so 99 liars could send 241 MB, which is linear and
would be held in memory.
