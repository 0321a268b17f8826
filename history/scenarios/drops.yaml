# Each auditor makes over 150 challenges a second. Providers drop reads and lose items, and the auditors are split twice.
real: true
auditors: 4
providers: 10
items: 100
epochs: 9
epoch: 8s
grace: 1600ms
params: {min_runs: 80, answer_ms: 800}
clients: {processes: 1, think: 1s}
acts:
  - {do: drop, providers: [2], from: start 2}
  - {do: drop, providers: [3], percent: 30, from: start 2}
  - {do: drop, providers: [4], percent: 30, from: start 2}
  - {do: lose_one, providers: [5], from: start 2}
  - {do: erase, providers: [6], percent: 20, from: start 2}
  - {do: partition, auditors: [0, 1, 4], from: start 5 + 3s, until: cutoff 5 + 2s}
  - {do: partition, auditors: [0, 1, 5], one_way: true, from: start 7 + 750ms, until: start 7 + 1500ms}
