# The two attacked epochs of full-faults.yaml after a calm one, at a fifth of its
# size, so that they fit on one machine.
auditors: 61
providers: 8000
items: 100000
epochs: 3
epoch: 60s
grace: 6s
warmup: 15s
patience: 45s
outcomes_generated: true
farms: 1
params: {min_runs: 61}
network: {sites: 3, round_trip: 200ms}
clients: {count: 20, lookups_per_second: 10, reads_per_second: 1, jobs_per_epoch: 400}
auditor_groups: {colluders: 12, accomplices: 8}
acts:
  - {do: equivocate, auditors: colluders, from: start 2 + 10s, until: start 3 + 5s}
  - {do: withhold, auditors: accomplices, from: start 2 + 10s, until: cutoff 2 + 10s}
  - {do: flood, auditors: colluders, from: cutoff 2 - 10s, until: cutoff 2 + 10s}
  - {do: flood, auditors: accomplices, from: cutoff 2 - 10s, until: cutoff 2 + 10s}
  - {do: slander, auditors: colluders, percent: 5, how: late, from: start 3, until: cutoff 3}
  - {do: stall, auditors: colluders, from: cutoff 3 - 1s, until: cutoff 3 + 15s}
  - {do: phantom, auditors: accomplices, from: cutoff 3 - 1s, until: cutoff 3 + 15s}
  - {do: stall, auditors: accomplices, from: cutoff 3 - 1s, until: cutoff 3 + 15s}
