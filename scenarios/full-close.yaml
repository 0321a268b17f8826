# Full scale with generated outcomes, to time exchange, agreement and scoring on
# one machine. It needs about 32 cores, 80 GB of memory and 20 GB of disk.
auditors: 300
providers: 40000
items: 12000000
epochs: 3
epoch: 60s
grace: 6s
warmup: 45s
outcomes_generated: true
clients: {count: 2000, processes: 2, lookups_per_second: 500, reads_per_second: 50, jobs_per_epoch: 21000}
auditor_groups: {colluders: 60}
provider_groups: {shy: 200, flaky: 2000, failing: 200}
acts:
  - {do: answer_only, providers: shy, auditors: colluders, how: reset}
  - {do: drop, providers: flaky, percent: 1}
  - {do: drop, providers: failing, percent: 15}
  - {do: cover, auditors: colluders, providers: shy}
  - {do: cover, auditors: colluders, providers: failing}
