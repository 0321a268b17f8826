# A tenth of full.yaml's auditors, each making all the challenges that it would
# there. It needs a core for each auditor and about 30 more.
auditors: 30
providers: 40000
items: 12000000
epochs: 2
epoch: 5m
grace: 6s
warmup: 45s
patience: 20s
farms: 1
params: {min_runs: 30}
clients: {count: 200, processes: 2, lookups_per_second: 50, reads_per_second: 50, jobs_per_epoch: 2100}
auditor_groups: {colluders: 6}
provider_groups: {shy: 200, flaky: 2000, failing: 200}
acts:
  - {do: answer_only, providers: shy, auditors: colluders, how: reset}
  - {do: drop, providers: flaky, percent: 1}
  - {do: drop, providers: failing, percent: 15}
  - {do: cover, auditors: colluders, providers: shy}
  - {do: cover, auditors: colluders, providers: failing}
