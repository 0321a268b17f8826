# Providers that the last verdict failed are repaired just before or during an even split of the
# whole network. Each side must not take the split for more of their old silence. The even
# providers are on machine 10 and the odd ones on 11; 0 and 1 were dead, 2 and 3 flaky.
real: true
auditors: 10
providers: 12
items: 120
epochs: 15
epoch: 6s
grace: 1200ms
params: {min_runs: 30, answer_ms: 600}
clients: {processes: 1, think: 1s}
acts:
  - {do: drop, providers: [0], from: start 1, until: start 3 + 1500ms}
  - {do: drop, providers: [1], from: start 1, until: start 4 + 3s}
  - {do: drop, providers: [2], percent: 30, from: start 1, until: start 3 + 1500ms}
  - {do: drop, providers: [3], percent: 30, from: start 1, until: start 4 + 3s}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 10], from: start 3 + 2s, until: start 7 + 3s}

  # Then all of one machine comes back, so that a side loses nobody else.
  - {do: drop, providers: [0, 2, 4, 6, 8, 10], from: start 9, until: start 11 + 1500ms}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 10], from: start 11 + 2s, until: start 14 + 1s}
