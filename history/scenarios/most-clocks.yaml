# For "meshlab run --watch": six of ten clocks jump a month ahead and back. Six are most, but no quorum.
auditors: 10
providers: 50
items: 500
epochs: 7
epoch: 8s
grace: 1600ms
params: {min_runs: 10, answer_ms: 800}
clients: {count: 5, processes: 1, lookups_per_second: 10, reads_per_second: 2, jobs_per_epoch: 2}
auditor_groups: {six: 6}
acts:
  - {do: skew, auditors: six, by: 720h, from: start 2 + 4s, until: cutoff 3 + 2s}
