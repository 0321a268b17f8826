# One-way splits that begin at twelve moments around the end of an epoch's first slot.
real: true
auditors: 10
providers: 8
items: 80
epochs: 26
epoch: 5s
grace: 1s
params: {min_runs: 30, answer_ms: 400}
clients: {processes: 1, think: 1s}
acts:
  - {do: partition, auditors: [0, 1, 2, 3, 4, 11], one_way: true, from: start 2 + 62ms, until: cutoff 2}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 11], one_way: true, from: start 4 + 125ms, until: cutoff 4}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 11], one_way: true, from: start 6 + 187ms, until: cutoff 6}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 11], one_way: true, from: start 8 + 250ms, until: cutoff 8}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 11], one_way: true, from: start 10 + 312ms, until: cutoff 10}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 11], one_way: true, from: start 12 + 375ms, until: cutoff 12}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 11], one_way: true, from: start 14 + 406ms, until: cutoff 14}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 11], one_way: true, from: start 16 + 437ms, until: cutoff 16}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 11], one_way: true, from: start 18 + 468ms, until: cutoff 18}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 11], one_way: true, from: start 20 + 500ms, until: cutoff 20}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 11], one_way: true, from: start 22 + 531ms, until: cutoff 22}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 11], one_way: true, from: start 24 + 562ms, until: cutoff 24}
