# The two attacked epochs of full-faults.yaml after a calm one, for a third of the
# machine time. It is meant for separate machines.
auditors: 300
providers: 40000
items: 12000000
epochs: 3
epoch: 60s
grace: 6s
warmup: 45s
patience: 45s
outcomes_generated: true
farms: 1
clients: {count: 2000, processes: 2, lookups_per_second: 500, reads_per_second: 50, jobs_per_epoch: 21000}
auditor_groups: {colluders: 60, accomplices: 39, victims: 99}
provider_groups: {shy: 200, flaky: 2000, failing: 200}
acts:
  - {do: answer_only, providers: shy, auditors: colluders, how: reset}
  - {do: drop, providers: flaky, percent: 1}
  - {do: drop, providers: failing, percent: 15}
  - {do: cover, auditors: colluders, providers: shy}
  - {do: cover, auditors: colluders, providers: failing}

  - {do: equivocate, auditors: colluders, from: start 2 + 10s, until: start 3 + 5s}
  - {do: withhold, auditors: accomplices, from: start 2 + 10s, until: cutoff 2 + 10s}
  - {do: flood, auditors: colluders, from: cutoff 2 - 10s, until: cutoff 2 + 10s}
  - {do: flood, auditors: accomplices, from: cutoff 2 - 10s, until: cutoff 2 + 10s}

  - {do: slander, auditors: colluders, percent: 5, how: late, from: start 3, until: cutoff 3}
  - {do: stall, auditors: colluders, from: cutoff 3 - 1s, until: cutoff 3 + 15s}
  - {do: phantom, auditors: accomplices, from: cutoff 3 - 1s, until: cutoff 3 + 15s}
  - {do: stall, auditors: accomplices, from: cutoff 3 - 1s, until: cutoff 3 + 15s}
