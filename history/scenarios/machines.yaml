# For twelve hosts: ten auditors (a quorum is 7) and two of providers. On one host, meshlab
# stages every act, with a network namespace for each host. On separate machines their
# owner stages the crashes and partitions, and has epochs 23 to 28 for clock jumps.
real: true
auditors: 10
providers: 24
items: 480
epochs: 38
epoch: 8s
grace: 1600ms
params: {min_runs: 30, answer_ms: 800}
clients: {processes: 3, think: 300ms}
acts:
  - {do: drop, providers: [2], percent: 30, from: start 1}
  - {do: drop, providers: [3], percent: 12, from: start 1}
  - {do: drop, providers: [9], from: start 5 + 4s, until: start 16}
  - {do: lose_one, providers: [7], from: start 1}

  - {do: crash, auditors: [0], from: cutoff 2 - 300ms, until: cutoff 2 + 1s}
  - {do: crash, auditors: [0, 1, 2], from: cutoff 4 - 200ms, until: cutoff 4 + 1s}
  - {do: crash, auditors: &all [0, 1, 2, 3, 4, 5, 6, 7, 8, 9], from: cutoff 6 - 1500ms, until: cutoff 6}
  - {do: crash, auditors: *all, from: cutoff 8 - 300ms, until: cutoff 8 + 1s}
  - {do: crash, auditors: *all, from: cutoff 10 + 5ms, until: cutoff 10 + 1s}
  - {do: crash, auditors: *all, from: cutoff 12 + 15ms, until: cutoff 12 + 1s}
  - {do: partition, auditors: [0, 2, 4, 6, 8, 10], from: start 14 + 4s, until: cutoff 18 + 3s}
  - {do: crash, auditors: *all, from: cutoff 16 - 3s, until: cutoff 16 - 2s}
  - {do: partition, auditors: [0, 1, 2, 3, 4, 11], one_way: true, from: start 21 + 750ms, until: cutoff 21 + 2s}

  - {do: full_disk, auditors: [4], from: start 29 + 2s, until: cutoff 31 + 1s}
  - {do: full_disk, auditors: [5, 6, 7], from: start 30 + 4s, until: cutoff 31 + 1s}
  - {do: kill, auditors: [0], from: cutoff 33 + 60ms, until: cutoff 33 + 100ms, how: empty_disk}
  - {do: kill, auditors: [1], from: cutoff 33 + 100ms, until: cutoff 33 + 150ms, how: old_disk, by: 8s}
  - {do: kill, auditors: [2], from: cutoff 33 - 200ms, until: cutoff 33 + 1s, how: damaged_disk}
  - {do: starve, auditors: [3, 4, 5, 6, 7], from: start 35 + 4s, until: start 36 + 3s}
  - {do: pause, auditors: [0, 1, 2, 8], from: start 36 + 5s, until: cutoff 36 + 2s}

  # The archive's changes: in a power cut, in the even split, among wrong clocks and beside full disks.
  - {do: archive, run: archive release p002, providers: [2], percent: 80, from: cutoff 4 - 1s}
  - {do: archive, run: archive move p004, providers: [4], percent: 50, from: start 9 + 4s}
  - {do: archive, run: archive update a008-new.json, from: start 12 + 6s}
  - {do: archive, run: archive remove auditor a009, from: start 14 + 3s}
  - {do: archive, run: archive params min_runs=40, from: start 17}
  - {do: erase, providers: [11], percent: 10, from: start 20}
  - {do: archive, run: archive params min_runs=30, from: start 21 + 3s}
  - {do: archive, run: archive add a009.json, from: start 24 + 2s}
  - {do: archive, run: repair, from: start 29 + 4s}
  - {do: archive, run: archive move p006, providers: [6], percent: 50, from: start 31 + 4s}
  - {do: prune, providers: [4, 6], from: start 37 + 2s}
