# Droppers must fail with three auditors dead, and a fourth throttled. Then provider 5 starts to drop
# requests while the auditors are split, and must get no verified pass until they meet again.
real: true
auditors: 10
providers: 12
items: 120
epochs: 16
epoch: 6s
grace: 1200ms
params: {min_runs: 30, answer_ms: 600}
clients: {processes: 1, think: 1s}
acts:
  - {do: drop, providers: [0, 1], percent: 30, from: start 1}
  - {do: drop, providers: [2, 3], percent: 15, from: start 1}
  - {do: drop, providers: [4], percent: 30, from: start 5}
  - {do: kill, auditors: [0, 1, 2], from: start 3 + 2s, until: start 8}
  - {do: throttle, auditors: [3], kbit: 300, from: start 6, until: start 8}
  - {do: drop, providers: [5], percent: 30, from: start 11}
  - {do: partition, auditors: [0, 1, 2, 3, 4], others: [5, 6, 7, 8, 9], from: start 10 + 2s, until: start 14}
