# Slow uplinks for three auditors, then for five, then for all.
real: true
auditors: 10
providers: 8
items: 80
epochs: 21
epoch: 6s
grace: 1200ms
params: {min_runs: 30, answer_ms: 600}
clients: {processes: 1, think: 1s}
acts:
  - {do: throttle, auditors: [0, 1, 2], kbit: 100, from: start 2 + 500ms, until: cutoff 2}
  - {do: throttle, auditors: [0, 1, 2, 3, 4], kbit: 1000, from: start 5 + 500ms, until: cutoff 5}
  - {do: throttle, auditors: [0, 1, 2, 3, 4], kbit: 400, from: start 8 + 500ms, until: cutoff 8}
  - {do: throttle, auditors: [0, 1, 2, 3, 4], kbit: 100, from: start 11 + 500ms, until: cutoff 11}
  - {do: throttle, auditors: [0, 1, 2, 3, 4], kbit: 20, from: start 14 + 500ms, until: cutoff 14}
  - {do: throttle, auditors: [0, 1, 2, 3, 4, 5, 6, 7, 8, 9], kbit: 300, from: start 17 + 500ms, until: cutoff 17}
