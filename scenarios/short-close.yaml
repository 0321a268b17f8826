# full-close.yaml cut to three minutes, for comparing commits with bench/close.sh.
# One auditor also comes back from an empty disk.
auditors: 300
providers: 40000
items: 12000000
epochs: 2
epoch: 60s
grace: 6s
warmup: 30s
patience: 40s
outcomes_generated: true
clients: {count: 2000, processes: 2, lookups_per_second: 500, reads_per_second: 50, jobs_per_epoch: 21000}
auditor_groups: {colluders: 60, wiped: 1}
provider_groups: {shy: 200, flaky: 2000, failing: 200}
acts:
  - {do: answer_only, providers: shy, auditors: colluders, how: reset}
  - {do: drop, providers: flaky, percent: 1}
  - {do: drop, providers: failing, percent: 15}
  - {do: cover, auditors: colluders, providers: shy}
  - {do: cover, auditors: colluders, providers: failing}
  - {do: kill, auditors: wiped, from: cutoff 1 + 20s, until: cutoff 1 + 22s, how: empty_disk}
