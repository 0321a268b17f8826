# The run that small.history.gz records. To make it anew:
#   meshlab run small.yaml --out DIR && cat DIR/logs/*/*.history | gzip -9 > small.history.gz
real: true
auditors: 4
providers: 4
items: 40
epochs: 6
epoch: 10s
grace: 2s
params: {min_runs: 8, answer_ms: 900}
clients: {processes: 1, think: 2s}
acts:
  - {do: partition, auditors: [0, 1, 4], from: start 2 + 500ms, until: start 2 + 3s}
  - {do: drop, providers: [1], from: start 2 + 1s, until: start 2 + 6s}
  - {do: drop, providers: [2], from: start 4 - 1s, until: start 5 + 1s}
