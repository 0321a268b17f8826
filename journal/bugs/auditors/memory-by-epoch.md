# An auditor's peak memory seemed to rise by about 1 MB an epoch

**Found by** the project's own [run of ten epochs](../../runs/sixteen-auditors.md), which was too short to tell a leak from a running maximum.

**It is no leak.** Four auditors ran 116 epochs of 60 s on one machine, against 40,000 providers and 400,000 items, with 400 dead providers, 2,000 flaky ones, clients and jobs. Each made about 1,300 challenges a second.
It was one run, beside other work, with a build that still sent datagrams.

| by epoch | 2 | 10 | 20 | 40 | 60 | 80 | 100 | 116 |
|---|---|---|---|---|---|---|---|---|
| the least of the four peaks, MB | 85 | 95 | 96 | 105 | 108 | 109 | 109 | 109 |
| the greatest | 88 | 100 | 103 | 114 | 114 | 115 | 117 | 117 |

The rise slows, and no peak moved in the last 16 epochs. Some of the early rise is the lists that fill over 34 epochs, such as paid jobs; we did not separate that. Nothing was changed.
