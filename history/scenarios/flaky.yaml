# Four providers are flaky throughout, and provider 4 is dead. They must fail in a healthy mesh, in a
# split of the auditors alone, and in splits of the whole network. The other seven are perfect.
real: true
auditors: 10
providers: 12
items: 120
epochs: 18
epoch: 6s
grace: 1200ms
params: {min_runs: 30, answer_ms: 600}
clients: {processes: 1, think: 1s}
acts:
  - {do: drop, providers: [0, 1], percent: 30, from: start 1}
  - {do: drop, providers: [2, 3], percent: 15, from: start 1}
  - {do: drop, providers: [4], from: start 1}
  - {do: partition, auditors: [0, 1, 2, 3, 4], others: [5, 6, 7, 8, 9], from: start 4 + 2s, until: start 8}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 10], from: start 10 + 1s, until: start 13 + 1s}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 11], one_way: true, from: start 15 + 550ms, until: start 17}
