# The baseline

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
