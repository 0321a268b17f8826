# A calm day at full scale, with every challenge real, in one-minute epochs. It needs
# two cores for each auditor and several hundred more, so it is meant for separate machines.
auditors: 300
providers: 40000
items: 12000000
large_percent: 0.05
epochs: 10
epoch: 60s
grace: 6s
warmup: 45s
patience: 30s
farms: 1
clients: {count: 2000, processes: 2, lookups_per_second: 500, reads_per_second: 50, jobs_per_epoch: 21000}
auditor_groups: {colluders: 60}
provider_groups: {shy: 200, flaky: 2000, failing: 200}
acts:
  - {do: answer_only, providers: shy, auditors: colluders, how: reset}
  - {do: drop, providers: flaky, percent: 1}
  - {do: drop, providers: failing, percent: 15}
  - {do: cover, auditors: colluders, providers: shy}
  - {do: cover, auditors: colluders, providers: failing}
