# Votes: all-to-all or through collectors

> All-to-all votes against collectors.

## Problem

An epoch closes with three votes: prevote, precommit and root signature. Each auditor sends each to all, so the mesh
carries `3n²` messages and every auditor checks two quorums of signatures. Collectors would make that `O(n)`, at the
price of a second trip for each vote. What users feel is the wait.

## Options

- **All-to-all**, as shipped. Ed25519 votes are checked as they come. BLS root signatures are checked as a sum, and singly if that fails.
- **Collectors, BLS.** All three votes go to eight random collectors. Each adds up a quorum and sends the sum to all, who check the first.
- **Collectors, Ed25519.** The same, but for the first two votes collectors send a list of signatures, checked in one batch.

`go run ./votes -auditors 300` in `experiments/` runs all three on the same votes. It is a model of the voting alone.
**Time is virtual**, with 100 ms a trip and no limit on bandwidth. Signatures are real, and the time they take is charged to
the auditor's own core. So is 40 µs for each message sent or received, [as measured on sockets](cometbft.md). In all-to-all, 16
auditors really count, and the rest are charged the same. The collectors are flattered: nobody attacks them, and they have no fallback.

## Results

Median and range of three runs, on a busy AMD EPYC virtual machine. Seconds until the last honest auditor has a certificate:

| auditors | a third are | all-to-all | collectors, BLS | collectors, Ed25519 |
|---|---|---|---|---|
| 300 | healthy | **0.40** (0.39–0.44) | 0.72 (0.72–0.73) | 0.71 (0.70–0.71) |
| 300 | dead | **0.40** (0.40–0.44) | 0.72 (0.72–0.73) | 0.72 (0.71–0.74) |
| 300 | signing wrongly | **0.98** (0.85–1.02) | 1.95 (1.81–1.97) | 1.12 (1.06–1.13) |
| 1,000 | healthy | **0.62** (0.62–0.77) | 0.98 (0.96–1.01) | 0.95 (0.95–0.98) |
| 1,000 | dead | **0.71** (0.64–0.71) | 0.99 (0.99–1.00) | 0.97 (0.93–1.05) |
| 1,000 | signing wrongly | 2.30 (1.92–2.51) | 4.88 (4.30–5.21) | **2.19** (2.03–2.39) |
| 300 | healthy, `-trip 10ms` | **0.13** (0.12–0.14) | 0.17 (0.17–0.19) | 0.17 (0.16–0.17) |
| 1,000 | healthy, `-trip 10ms` | **0.37** (0.35–0.38) | 0.41 (0.40–0.44) | 0.40 (0.39–0.42) |

Costs when healthy, for the median auditor and then the busiest:

| auditors | | all-to-all | collectors, BLS | collectors, Ed25519 |
|---|---|---|---|---|
| 300 | processor (ms) | 112; 121 | **8**; 60 | 16; 86 |
| 300 | received (kB) | 96; 96 | **3**; 31 | 208; 241 |
| 1,000 | processor (ms) | 369; 410 | **9**; 160 | 37; 252 |
| 1,000 | received (kB) | 320; 320 | **5**; 101 | 687; 799 |

## Choice

All-to-all stays. Collectors save 0.1 s of processor an epoch at 300 and 0.4 s at 1,000, out of 300 s, and add 0.3 s to a
wait whose target is 2 s. They would also need a timeout and a fallback, since eight known auditors are easy to attack.

## A wrong guess

We expected collectors to win on time at 1,000, or at least on short trips. They do not. A collector must still read and
check a quorum, and then send to everyone, and all the others wait while it does. The work leaves most machines, but not the
critical path. Only a tree of collectors would shorten that, with yet more trips.
