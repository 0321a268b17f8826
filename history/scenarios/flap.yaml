# Even splits that come and go for two epochs.
real: true
auditors: 10
providers: 8
items: 80
epochs: 26
epoch: 6s
grace: 1200ms
params: {min_runs: 30, answer_ms: 600}
clients: {processes: 1, think: 1s}
acts:
  - {do: partition, auditors: [0, 1, 2, 3, 4, 10], on: 1500ms, off: 300ms, from: start 2 + 500ms, until: start 2 + 11s}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 10], on: 1500ms, off: 900ms, from: start 5 + 500ms, until: start 5 + 11s}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 10], on: 700ms, off: 700ms, from: start 8 + 500ms, until: start 8 + 11s}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 10], on: 3000ms, off: 1500ms, from: start 11 + 500ms, until: start 11 + 11s}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 10], one_way: true, on: 1500ms, off: 300ms, from: start 14 + 500ms, until: start 14 + 11s}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 10], one_way: true, on: 1500ms, off: 900ms, from: start 17 + 500ms, until: start 17 + 11s}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 10], one_way: true, on: 700ms, off: 700ms, from: start 20 + 500ms, until: start 20 + 11s}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 10], one_way: true, on: 3000ms, off: 1500ms, from: start 23 + 500ms, until: start 23 + 11s}
