# For "meshlab run --watch": members of the roster flood the others, and nothing else is amiss.
auditors: 10
providers: 100
items: 1000
epochs: 4
epoch: 10s
grace: 2s
params: {min_runs: 10, answer_ms: 1000}
clients: {count: 5, processes: 1, lookups_per_second: 10, reads_per_second: 2, jobs_per_epoch: 5}
auditor_groups: {flooders: 3}
acts:
  - {do: flood, auditors: flooders}
