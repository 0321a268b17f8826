# A stranger floods both ports of half the auditors, so no quorum can do without them.
real: true
auditors: 4
providers: 8
items: 80
epochs: 6
epoch: 6s
grace: 1200ms
params: {min_runs: 8, answer_ms: 600}
clients: {processes: 2, think: 400ms}
acts:
  - {do: stranger_flood, auditors: [0, 1], from: start 2 + 2s, until: cutoff 5 + 2s}
