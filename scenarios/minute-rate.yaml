# Four auditors, each making all the challenges of a one-minute epoch at full
# scale: about 7,900 a second. Half are of 160 MB items. It needs about 12 cores.
auditors: 4
providers: 40000
items: 1200000
large_percent: 3
epochs: 3
epoch: 60s
grace: 6s
warmup: 10s
farms: 8
params: {min_runs: 4, placements_per_run: 180}
clients: {count: 4}
