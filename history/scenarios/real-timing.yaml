# Splits of each kind with the time to answer and the grace of a real mesh. It takes eight minutes.
real: true
auditors: 10
providers: 8
items: 80
epochs: 9
epoch: 50s
grace: 8s
params: {min_runs: 30, answer_ms: 5000}
clients: {processes: 1, think: 1s}
acts:
  - {do: partition, auditors: [0, 1, 2, 3, 4, 10], one_way: true, from: start 2 + 4950ms, until: cutoff 2}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 10], from: start 3 + 20s, until: start 3 + 25s}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 10], one_way: true, from: start 4 + 20s, until: start 4 + 27s}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 10], on: 2s, off: 500ms, from: start 5 + 9s, until: start 5 + 44s}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 10], one_way: true, on: 1s, off: 1s, from: start 6 + 9s, until: start 6 + 44s}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 10], one_way: true, from: start 7 + 1s, until: start 7 + 4300ms}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 10], one_way: true, from: start 7 + 10500ms, until: start 8 + 1s}
