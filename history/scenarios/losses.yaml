# Providers lose a few copies, half, nearly all and all of them, some in a split. Each loss must reach
# a verdict and be charged once, the rest must be paid for, and repair must lose nothing.
real: true
auditors: 4
providers: 12
items: 240
epochs: 14
epoch: 6s
grace: 1200ms
params: {min_runs: 24, answer_ms: 600}
clients: {processes: 1, think: 500ms}
acts:
  - {do: erase, providers: [0], percent: 3, from: start 2 + 1s}
  - {do: erase, providers: [3], percent: 50, from: start 2 + 2s}
  - {do: erase, providers: [6], percent: 95, from: start 2 + 3s}
  - {do: lose_one, providers: [1], from: start 1}
  - {do: partition, auditors: [0, 1, 4], from: start 5 + 3s, until: cutoff 6 + 1s}
  - {do: erase, providers: [9], percent: 100, from: start 5 + 4s}
  - {do: archive, run: repair, from: start 11 + 2s}
