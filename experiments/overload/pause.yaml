# All providers are in one process. Pin it to one core, and stop it for 2 s some 20 s into the first epoch.
auditors: 4
providers: 20000
items: 600000
large_percent: 3
epochs: 2
epoch: 60s
warmup: 15s
farms: 1
params: {min_runs: 4, placements_per_run: 180}
clients: {count: 4}
