# A split too short for a ping to miss may cause a few silences, and a long one then voids the
# challenges that would outweigh them. With so short a time to answer, TCP does not try again.
real: true
auditors: 10
providers: 8
items: 80
epochs: 18
epoch: 6s
grace: 1200ms
params: {min_runs: 30, answer_ms: 600}
clients: {processes: 1, think: 1s}
acts:
  - {do: partition, auditors: [0, 1, 2, 3, 4, 10], from: start 2 + 200ms, until: start 2 + 300ms}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 10], from: start 2 + 1500ms, until: start 3 + 100ms}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 10], from: start 4 + 200ms, until: start 4 + 400ms}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 10], from: start 4 + 1500ms, until: start 5 + 100ms}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 10], from: start 6 + 200ms, until: start 6 + 480ms}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 10], from: start 6 + 1500ms, until: start 7 + 100ms}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 10], from: start 8 + 200ms, until: start 8 + 600ms}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 10], from: start 8 + 1500ms, until: start 9 + 100ms}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 10], one_way: true, from: start 10 + 200ms, until: start 10 + 300ms}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 10], one_way: true, from: start 10 + 1500ms, until: start 11 + 100ms}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 10], one_way: true, from: start 12 + 200ms, until: start 12 + 400ms}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 10], one_way: true, from: start 12 + 1500ms, until: start 13 + 100ms}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 10], one_way: true, from: start 14 + 200ms, until: start 14 + 480ms}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 10], one_way: true, from: start 14 + 1500ms, until: start 15 + 100ms}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 10], one_way: true, from: start 16 + 200ms, until: start 16 + 600ms}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 10], one_way: true, from: start 16 + 1500ms, until: start 17 + 100ms}
