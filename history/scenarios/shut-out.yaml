# Every provider has failed, and is repaired just before an even split. Follow-ups of its last
# silences then meet the split, and must not be reported as shut-outs.
real: true
auditors: 10
providers: 24
items: 240
epochs: 13
epoch: 8s
grace: 1600ms
params: {min_runs: 30, answer_ms: 800}
clients: {processes: 1, think: 1s}
acts:
  - {do: drop, providers: &all [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23], percent: 40, from: start 1 + 4s, until: start 2}
  - {do: drop, providers: *all, percent: 25, from: start 2 + 1500ms, until: start 2 + 3500ms}
  - {do: partition, auditors: [0, 2, 4, 6, 8, 10], from: start 2 + 4000ms, until: start 4 + 1s}
  - {do: drop, providers: *all, percent: 40, from: start 5 + 4s, until: start 6}
  - {do: drop, providers: *all, percent: 50, from: start 6 + 2400ms, until: start 6 + 4000ms}
  - {do: partition, auditors: [0, 2, 4, 6, 8, 10], from: start 6 + 4000ms, until: start 8 + 1s}
  - {do: drop, providers: *all, percent: 40, from: start 9 + 4s, until: start 10}
  - {do: drop, providers: *all, percent: 100, from: start 10 + 2800ms, until: start 10 + 3200ms}
  - {do: partition, auditors: [0, 2, 4, 6, 8, 10], from: start 10 + 4000ms, until: start 12 + 1s}
