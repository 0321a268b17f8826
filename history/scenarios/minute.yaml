# Every fault that one machine can stage, in a minute. Machines 0 to 7 are
# auditors (a quorum is 6), and 8 and 9 hold the even and the odd providers.
real: true
auditors: 8
providers: 12
items: 240
epochs: 10
epoch: 6s
grace: 1200ms
params: {min_runs: 16, answer_ms: 600}
clients: {processes: 2, think: 800ms}
acts:
  - {do: drop, providers: [2], percent: 30, from: start 1}
  # It counts as dead in epoch 3 only if it also refuses that epoch's late reads.
  - {do: drop, providers: [5], from: start 2 + 3s, until: start 4 + 1500ms}
  - {do: lose_one, providers: [7], from: start 1}

  - {do: kill, auditors: [0], from: cutoff 1 + 5ms, until: cutoff 1 + 1s, how: empty_disk}
  - {do: pause, auditors: [1], from: start 2 + 3s, until: cutoff 2 + 1s}
  - {do: full_disk, auditors: [2], from: start 2 + 3s, until: cutoff 2 + 1s}
  - {do: kill, auditors: [3], from: cutoff 3 - 300ms, until: cutoff 3 - 200ms, how: old_disk, by: 6s}
  # An even split of the whole network, providers too, across two cutoffs.
  - {do: partition, auditors: [0, 2, 4, 6, 8], from: start 4 + 3s, until: cutoff 5 + 2s}
  - {do: crash, auditors: [0, 1, 2, 3, 4, 5, 6, 7], from: cutoff 6 + 15ms, until: cutoff 6 + 1s}
  - {do: partition, auditors: [0, 1, 2], others: [3, 4, 5, 6, 7], one_way: true, from: start 7 + 5s, until: cutoff 7 + 2s}
  - {do: kill, auditors: [4], from: cutoff 8 + 1s, until: cutoff 8 + 2s, how: damaged_disk}
