# The run that small.history.gz records. To make it anew:
#   meshlab run small.yaml --out DIR && cat DIR/logs/*/*.history | gzip -9 > small.history.gz
real: true
auditors: 4
providers: 4
items: 120
epochs: 8
epoch: 5s
grace: 1s
params: {min_runs: 8, answer_ms: 500}
clients: {processes: 1, think: 600ms}
acts:
  - {do: drop, providers: [2], from: start 4 - 1s, until: start 5 + 1s}
  - {do: kill, auditors: [0], from: cutoff 1 + 500ms, until: cutoff 1 + 1s}
  - {do: partition, auditors: [0, 1, 4], from: start 2 + 3s, until: cutoff 2 + 2s}
  - {do: erase, providers: [3], percent: 2, from: start 1}
  - {do: stranger_flood, auditors: [1], from: cutoff 5 - 1s, until: cutoff 5 + 1s}
  - {do: archive, run: archive params min_runs=12, from: start 5 + 2s}
