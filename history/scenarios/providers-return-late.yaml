# After a split the auditors have each other back before any provider: in the middle of an
# epoch, after a short cut, and across a cutoff. Machines 7 and 8 have the providers.
real: true
auditors: 7
providers: 8
items: 80
epochs: 10
epoch: 6s
grace: 1200ms
params: {min_runs: 21, answer_ms: 600}
clients: {processes: 1, think: 1s}
acts:
  - {do: partition, auditors: [0, 1, 2, 3], from: start 2 + 1500ms, until: start 2 + 3s}
  - {do: partition, auditors: [7, 8], from: start 2 + 1500ms, until: start 2 + 5500ms}
  - {do: partition, auditors: [0, 1, 2, 3], from: start 4 + 2s, until: start 4 + 2400ms}
  - {do: partition, auditors: [7, 8], from: start 4 + 2s, until: start 4 + 5s}
  - {do: partition, auditors: [0, 1, 2, 3], from: start 6 + 2s, until: start 6 + 4500ms}
  - {do: partition, auditors: [7, 8], from: start 6 + 2s, until: start 7 + 1500ms}
