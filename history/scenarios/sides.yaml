# Splits with uneven sides, in either direction, with both machines of providers on one side, and
# bridged by one, two and four auditors. In the last, nothing that an auditor sends reaches a peer.
real: true
auditors: 10
providers: 8
items: 80
epochs: 29
epoch: 6s
grace: 1200ms
params: {min_runs: 30, answer_ms: 600}
clients: {processes: 1, think: 1s}
acts:
  - {do: partition, auditors: [0, 1, 2, 3, 10], from: start 2 + 426ms, until: cutoff 2 + 194ms}
  - {do: partition, auditors: [0, 1, 2, 3, 10], one_way: true, from: start 4 + 452ms, until: cutoff 4 + 388ms}
  - {do: partition, auditors: [4, 5, 6, 7, 8, 9, 10], one_way: true, from: start 6 + 478ms, until: cutoff 6 + 582ms}
  - {do: partition, auditors: [4, 5, 6, 7, 8, 9], from: start 8 + 504ms, until: cutoff 8 + 176ms}
  - {do: partition, auditors: [0, 1, 2, 3, 4], from: start 10 + 530ms, until: cutoff 10 + 370ms}
  - {do: partition, auditors: [0, 1, 2, 3, 4], one_way: true, from: start 12 + 556ms, until: cutoff 12 + 564ms}
  - {do: partition, auditors: [5, 6, 7, 8, 9, 10, 11], one_way: true, from: start 14 + 582ms, until: cutoff 14 + 158ms}
  - {do: partition, auditors: [0, 1, 2], one_way: true, from: start 16 + 408ms, until: cutoff 16 + 352ms}
  - {do: partition, auditors: [3, 4, 5, 6, 7, 8, 9, 10, 11], one_way: true, from: start 18 + 434ms, until: cutoff 18 + 546ms}
  - {do: partition, auditors: [0, 1, 2, 3, 10], others: [5, 6, 7, 8, 9, 11], from: start 20 + 460ms, until: cutoff 20 + 140ms}
  - {do: partition, auditors: [0, 1, 2, 3, 10], others: [6, 7, 8, 9, 11], one_way: true, from: start 22 + 486ms, until: cutoff 22 + 334ms}
  - {do: partition, auditors: [0, 1, 2, 10], others: [7, 8, 9, 11], from: start 24 + 512ms, until: cutoff 24 + 528ms}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 5, 6, 7, 8, 9], others: [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 11], one_way: true, from: start 26 + 538ms, until: cutoff 26 + 122ms}
