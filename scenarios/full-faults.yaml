# Full scale with generated outcomes, and a third of the auditors failing or
# attacking at one cutoff after another. It is meant for separate machines. The
# last epochs are calm, to leave room for cutting their real network and power.
auditors: 300
providers: 40000
items: 12000000
epochs: 9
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

  # A crash that closes connections, then one that leaves them silent.
  - {do: kill, auditors: victims, from: cutoff 3 - 50ms, until: cutoff 3 + 8s}
  - {do: pause, auditors: victims, from: cutoff 4 - 50ms, until: cutoff 4 + 8s}

  - {do: equivocate, auditors: colluders, from: start 5 + 10s, until: start 6 + 5s}
  - {do: withhold, auditors: accomplices, from: start 5 + 10s, until: cutoff 5 + 10s}
  - {do: flood, auditors: colluders, from: cutoff 5 - 10s, until: cutoff 5 + 10s}
  - {do: flood, auditors: accomplices, from: cutoff 5 - 10s, until: cutoff 5 + 10s}

  - {do: slander, auditors: colluders, percent: 5, how: late, from: start 6, until: cutoff 6}
  - {do: stall, auditors: colluders, from: cutoff 6 - 1s, until: cutoff 6 + 15s}
  - {do: phantom, auditors: accomplices, from: cutoff 6 - 1s, until: cutoff 6 + 15s}
  - {do: stall, auditors: accomplices, from: cutoff 6 - 1s, until: cutoff 6 + 15s}
