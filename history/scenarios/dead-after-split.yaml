# Provider 0 stops answering just after a short split, and provider 1 during one. Neither may be paid for that epoch.
real: true
auditors: 7
providers: 8
items: 80
epochs: 6
epoch: 12s
grace: 1200ms
params: {min_runs: 21, answer_ms: 600}
clients: {processes: 1, think: 1s}
acts:
  - {do: partition, auditors: [0, 1, 2], others: [3, 4, 5, 6], from: start 2 + 200ms, until: start 2 + 1s}
  - {do: drop, providers: [0], percent: 100, from: start 2 + 1200ms, until: start 3 + 1s}
  - {do: partition, auditors: [0, 1, 2], others: [3, 4, 5, 6], from: start 5 + 1s, until: start 5 + 3s}
  - {do: drop, providers: [1], percent: 100, from: start 5 + 2s}
