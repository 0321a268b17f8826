# An even split of a small mesh in which silence is nothing unusual: four of
# eight providers always drop a few requests. The other four are perfect.
real: true
auditors: 4
providers: 8
items: 80
epochs: 4
epoch: 10s
grace: 2s
params: {min_runs: 60, answer_ms: 1000}
clients: {processes: 1, think: 1s}
acts:
  - {do: drop, providers: [0, 1, 2, 3], percent: 4, from: start 1}
  - {do: partition, auditors: [0, 1, 4], from: start 2 + 4300ms, until: cutoff 3 + 1s}
