# Half of the auditors get almost no processor time, while every provider is perfect.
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
  - {do: starve, auditors: [0, 1], from: start 2 + 1s, until: start 4}
