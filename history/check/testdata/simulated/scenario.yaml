# The run that the files beside this record. Provider 0 is dead, 1 refuses ordinary reads, 2 lacks some
# copies and 3 is slandered by auditor 3. To make them anew:
#   meshlab run scenario.yaml --out DIR
#   cat DIR/logs/*/*.history | gzip -9 > run.history.gz && cat DIR/logs/*.jsonl | gzip -9 > run.jsonl.gz
auditors: 4
providers: 8
items: 400
epochs: 3
epoch: 6s
grace: 1200ms
params: {min_runs: 8, answer_ms: 600}
clients: {count: 2, lookups_per_second: 2, jobs_per_epoch: 4}
acts:
  - {do: drop, providers: [0], how: reset}
  - {do: shirk, providers: [1], percent: 60, how: reset}
  - {do: lose, providers: [2], percent: 5}
  - {do: slander, auditors: [3], providers: [3]}
