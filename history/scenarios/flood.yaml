# A stranger floods both ports of half the auditors, so no quorum can do without them.
auditors: 4
providers: 8
items: 80
epochs: 6
epoch: 6s
grace: 1200ms
params: {min_runs: 8, answer_ms: 600}
clients: 2
think: 400ms
acts:
  - {do: flood, machines: [0, 1], from: start 2 + 2s, until: cutoff 5 + 2s}
