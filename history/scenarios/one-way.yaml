# One-way splits that begin just before an epoch's first slot ends, and void the rest
# of it. The side whose packets are lost still hears its peers for a heartbeat and a
# TCP timeout. With so little time to answer, that shows without any delay on the links.
real: true
auditors: 10
providers: 8
items: 80
epochs: 13
epoch: 5s
grace: 1s
params: {min_runs: 30, answer_ms: 400}
clients: {processes: 1, think: 1s}
acts:
  - {do: partition, auditors: [0, 1, 2, 3, 4, 11], one_way: true, from: start 2 + 450ms, until: cutoff 2}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 11], one_way: true, from: start 4 + 400ms, until: cutoff 4}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 11], one_way: true, from: start 6 + 430ms, until: cutoff 6}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 11], one_way: true, from: start 8 + 350ms, until: cutoff 8}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 11], one_way: true, from: start 10 + 380ms, until: cutoff 10}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 11], one_way: true, from: start 12 + 300ms, until: cutoff 12}
