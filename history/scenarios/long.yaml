# A frame for random faults: meshlab run --shuffle SEED.
real: true
auditors: 10
providers: 24
items: 480
epochs: 24
epoch: 5s
grace: 1s
params: {min_runs: 20, answer_ms: 500}
clients: {processes: 2, think: 400ms}
acts:
  - {do: drop, providers: [2], percent: 30, from: start 1}
  - {do: drop, providers: [3], percent: 12, from: start 1}
  - {do: drop, providers: [9], from: start 6 + 2s, until: start 12}
  - {do: lose_one, providers: [7], from: start 1}
