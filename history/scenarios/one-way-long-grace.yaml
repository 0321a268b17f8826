# The splits of one-way.yaml, with longer epochs and twice the grace.
real: true
auditors: 10
providers: 8
items: 80
epochs: 13
epoch: 6s
grace: 2s
params: {min_runs: 30, answer_ms: 400}
clients: {processes: 1, think: 1s}
acts:
  - {do: partition, auditors: [0, 1, 2, 3, 4, 11], one_way: true, from: start 2 + 550ms, until: cutoff 2}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 11], one_way: true, from: start 4 + 500ms, until: cutoff 4}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 11], one_way: true, from: start 6 + 530ms, until: cutoff 6}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 11], one_way: true, from: start 8 + 450ms, until: cutoff 8}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 11], one_way: true, from: start 10 + 480ms, until: cutoff 10}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 11], one_way: true, from: start 12 + 400ms, until: cutoff 12}
