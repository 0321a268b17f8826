# The baseline

> Commit `a74802c`, which later versions are measured against.

Commit `a74802c` is the first that runs the whole job and has a test suite that passes, on two cores too.
Later versions are measured against it.

    make build && bin/meshlab run scenarios/colluders.yaml --out out

31 auditors, 6 of them colluding, 2,000 providers and two 25 s epochs of real challenges. Three runs on an idle AMD EPYC
virtual machine with 32 threads:

| | run 1 | run 2 | run 3 |
|---|---|---|---|
| observations an epoch | 591,300 | 591,300 | 591,300 |
| planned challenges made | 100% | 100% | 100% |
| providers that answer only colluders, failed in each epoch | 100 of 100 | 100 of 100 | 100 of 100 |
| good providers failed; promises broken | 0; 0 | 0; 0 | 0; 0 |
| worst verdict wait | 0.11 s | 0.09 s | 0.08 s |
| most that an auditor received from peers in an epoch | 0.2 MB | 0.2 MB | 0.2 MB |
| most processor time of an auditor in an epoch | 5.4 s | 5.1 s | 5.2 s |
| an auditor's memory | 15 MB | 15 MB | 15 MB |
| the whole run: wall; processor | 62 s; 756 s | 62 s; 728 s | 61 s; 708 s |

The mesh closed epochs well before this commit, but its tests did not yet pass reliably. So the first round of speed work
precedes the baseline, and is measured against `17e87da` in [earlier-runs.md](earlier-runs.md).

## Against the datagram path

`a74802c` and `f0b5e13` ran in turn on an idle 32-core AMD EPYC virtual machine, with no warm-up. The scenario has small items only, at the rate of a one-minute epoch:

    {seed: 604117, auditors: 4, providers: 40000, items: 1200000, epochs: 1, epoch: 60s, warmup: 10s, farms: 8,
     params: {min_runs: 4, placements_per_run: 180}, clients: {count: 4}}

| three runs each | `a74802c` | `f0b5e13` |
|---|---|---|
| the busiest auditor's processor time for an observation, µs | 202.6, 195.0, 187.3 | 34.0, 32.9, 31.1 |
| planned challenges made, % | 63.9, 66.0, 69.3 | 100, 100, 100 |
| good providers failed | 0 | 0 |

The medians differ 5.9 times. The baseline's one core was full, so its figure is a cost under overload, and flatters the ratio: the first release needs 126 to 130 µs.
Both figures include start-up and the next epoch's challenges during the grace, which add a tenth. In each later run 27 providers were unverified, and we did not find why.
