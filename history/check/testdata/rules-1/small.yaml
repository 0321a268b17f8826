# The run that small.history.gz records, with the first release and its rules. Keep it as it is.
auditors: 4
providers: 4
items: 120
epochs: 6
epoch: 5s
grace: 1s
params: {min_runs: 8, answer_ms: 500}
clients: 1
think: 600ms
acts:
  - {do: drop, providers: [2], from: start 4 - 1s, until: start 5 + 1s}
  - {do: kill, machines: [0], from: cutoff 1 + 500ms, until: cutoff 1 + 1s}
  - {do: partition, machines: [0, 1, 4], from: start 2 + 3s, until: cutoff 2 + 2s}
  - {do: lose, providers: [3], from: start 1, until: start 20}
  - {do: flood, machines: [1], from: cutoff 5 - 1s, until: cutoff 5 + 1s}
