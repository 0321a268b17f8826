# Growth to 1,000 auditors, and to ten times the observations

## Problem

An auditor's cost should be at most linear in auditors, and in observations. **It is for outcomes, voting and scoring. It is
not for votes on claims, or under mass forking.** No mesh of 1,000 processes was run.

All times are from a busy AMD EPYC virtual machine: the median of three runs, and the range. Outcomes are generated.

## Closing an epoch

`go test ./internal/agree/replica -run xxx -bench Close/healthy -benchtime 1x -timeout 0 -auditors N` runs the real state machines in
virtual time, at 200 ms round trips, and charges each its real processor time. Sockets cost nothing, a verdict takes a fixed 0.3 s,
and a batch is 1.4 kB. Figures are for the worst auditor. At 1,000 a run takes 23 minutes and 7 GB.

| auditors | cutoff to certificate (s) | processor in the epoch (s) | of that, around cutoff (s) | batches (MB) | other messages (MB) |
|---|---|---|---|---|---|
| 30 | 0.54 (0.54–0.54) | 0.10 (0.09–0.16) | 0.011 | 0.41 | 0.06 |
| 100 | 0.57 (0.56–0.58) | 0.35 (0.31–0.38) | 0.051 | 1.4 | 0.19 |
| 300 | 0.63 (0.62–0.65) | 1.1 (1.0–1.3) | 0.12 | 4.3 | 0.50 |
| 1,000 | 1.20 (1.17–1.22) | 4.9 (4.7–5.0) | 0.51 | 14.3 | 1.7 |

Processor time at 1,000 is a third over linear. Reports and the survey of peers each cost `O(n)`, and a start or a verdict
brings one for each peer: about 0.2 s together in the profile. Sockets would add about 0.3 s to that wait, at [40 µs a message](cometbft.md).

## Opening, holding and scoring

`go run ./growth` in `experiments/`: 40,000 providers, default `min_runs`, one core, and no jobs or claims. Small rosters
make more runs each, to reach `min_runs`. The last row of each half raises it.

| dead providers | auditors | observations planned | batches (MB) | largest (kB) | opening (s) | held (MB) | scoring (s) | allocated by scoring (MB) |
|---|---|---|---|---|---|---|---|---|
| 1% | 30 | 123 million | 2.2 | 8.6 | 0.09 (0.07–0.10) | 2.6 | 0.17 (0.15–0.17) | 47 |
| 1% | 100 | 134 million | 2.8 | 3.3 | 0.24 (0.20–0.26) | 3.7 | 0.16 (0.15–0.19) | 44 |
| 1% | 300 | 170 million | 4.8 | 1.8 | 0.91 (0.63–1.3) | 7.2 | 0.28 (0.19–0.33) | 50 |
| 1% | 1,000 | 568 million | 16 | 1.8 | 1.9 (1.8–2.5) | 24 | 0.43 (0.36–0.74) | 116 |
| 1% | 300 | 1,827 million | 31 | 12 | 0.82 (0.77–1.2) | 35 | 0.69 (0.55–0.71) | 225 |
| 20% | 30 | 123 million | 13 | 43 | 0.33 (0.27–0.38) | 15 | 0.39 (0.26–0.51) | 49 |
| 20% | 100 | 134 million | 14 | 14 | 0.58 (0.50–0.63) | 15 | 0.37 (0.37–0.39) | 44 |
| 20% | 300 | 170 million | 19 | 6.2 | 1.2 (1.1–1.3) | 21 | 0.48 (0.36–0.49) | 49 |
| 20% | 1,000 | 568 million | 62 | 6.2 | 3.2 (2.4–4.8) | 71 | 1.3 (0.83–1.7) | 116 |
| 20% | 300 | 1,827 million | 188 | **63** | 4.6 (4.2–5.7) | 199 | 4.8 (3.1–5.0) | 227 |

A connection takes 32 kB more (`go test ./internal/exchange/peer -run xxx -bench FullMesh`), so 32 MB at 1,000.

## What breaks first at 1,000

Neither of the first two is fixed: each needs a new signed format. Their figures at 1,000 are extrapolated.

1. **Votes on claims are quadratic, with no attacker.** Every auditor votes on every batch that has claims, at 13 bytes a vote.
   If all claim a lost copy in every slot, that is 10.6 MB an epoch at 300 (`go test ./internal/score/docket -run xxx -bench Settle`), and
   about 120 MB at 1,000, all held in memory and read by scoring. Liars alone can cause a third of it. The cure is to let only a
   random few auditors file in each slot, or a random committee vote.
2. **Mass forking is quadratic.** `Close/forks` receives 0.08, 0.45 and 2.5 MB besides batches at 30, 100 and 300, so about 22 MB
   at 1,000. [combined-attacks.md](combined-attacks.md) says why it cannot be linear.
3. **Memory.** Batches, connections and scoring's allocations come to about 170 MB in a calm epoch, and 220 MB with a fifth dead,
   before the collector's slack and the runner. That is linear, and past the 200 MB set for 300.
4. **Wrong root signatures** add about 1.7 s, since each is then checked singly ([votes.md](votes.md)). That is linear.

Providers also get 3.3 times the challenges, since each auditor makes at least one run to each.

## What breaks first at ten times the observations

The batch limit, and it is a cliff. With a fifth of providers dead, results take 63 kB and have room for 60. The auditor then
logs an error that names `max_batch_bytes`, and reports a random stretch as "not asked". But in the Rice code an unasked stretch costs more
than the outcomes that it replaces. In a one-off trial, the six batches that were under 2% too large each lost three quarters or
seven eighths of their slot. Results that just fit leave no room for votes or jobs. So raise `max_batch_bytes` together with
`min_runs`. Coding stretches of equal results would remove the cliff, and most of the 188 MB.

In that case scoring also outlasts the 3 s between the last batch and cutoff, so up to 2 s of it would join the wait.

## Liars that fill their batches

At 300 auditors, one run each (`Close/bloated`), against a budget of 75 MB:

| 99 liars | received | wait |
|---|---|---|
| send batches within 3% of the 64 KiB limit | 66.5 MB | 0.69 s |
| the same, and give each peer its own version of the last | **81.7 MB** | 1.52 s |

Honest batches there are 1.4 kB. Jobs add 2.6 MB, votes on liars' claims 2.3 MB, and a fifth dead 10 MB. **So the budget is missed at the default limit.**
At 32 KiB all of that together would be about 65 MB, and honest batches at 300 would fit. But 30 auditors need 43 kB for their results, and 1,000 need more room
for votes, and passing the limit loses evidence. Extra traffic is the smaller harm, so the default stays, and the manual tells a mesh of 100 to 300 to halve it.
