# Even splits of a larger roster, begun late in an epoch's first slot. A quorum is 21.
real: true
auditors: 31
providers: 8
items: 80
epochs: 10
epoch: 20s
grace: 4s
params: {min_runs: 31, answer_ms: 2000}
clients: {processes: 1, think: 4s}
acts:
  - {do: partition, auditors: [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 32], one_way: true, from: start 2 + 1950ms, until: cutoff 2}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 32], one_way: true, from: start 4 + 1700ms, until: cutoff 4}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 32], from: start 6 + 1400ms, until: cutoff 6}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 32], one_way: true, from: start 8 + 1100ms, until: cutoff 8}
