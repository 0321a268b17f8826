# The roster, the parameters and the catalog change while auditors are split, killed and paused.
# Machines 0 to 6 are the first roster and 7 joins it. Machines 8 and 9 hold the providers, and 8 the archive.
real: true
auditors: 8
spare_auditors: 1
providers: 9
spare_providers: 1
items: 96
epochs: 14
epoch: 6s
grace: 1200ms
params: {min_runs: 21, answer_ms: 600}
clients: {processes: 1, think: 400ms}
acts:
  - {do: drop, providers: [2], percent: 30, from: start 1}
  - {do: erase, providers: [5], percent: 10, from: start 1 + 1s}

  # Most of the dropper's copies move, and the roster grows, while an auditor is down.
  - {do: kill, auditors: [0], from: start 1 + 3s, until: cutoff 2 + 1s}
  - {do: archive, run: archive add a007.json p008.json, from: start 1 + 4s}
  - {do: archive, run: archive release p002, providers: [2], percent: 80, from: start 2 + 2s}

  # These arrive in an even split, or just before it, so that late verdicts adopt them.
  - {do: archive, run: archive params min_runs=48, from: start 4 + 2s}
  - {do: partition, auditors: [0, 2, 4, 6, 8], from: start 4 + 4s, until: cutoff 5 + 4s}
  - {do: archive, run: archive update a003-new.json, from: start 5 + 2s}

  - {do: archive, run: archive move p004 --to p008, providers: [4], percent: 50, from: start 7 + 1s}
  - {do: archive, run: repair, from: start 8 + 2s}
  - {do: archive, run: archive remove auditor a001, from: start 8 + 5s}
  - {do: crash, auditors: [0, 1, 2, 3, 4, 5, 6, 7], from: cutoff 8 + 10ms, until: cutoff 8 + 1s}

  # The new roster takes over while one of its members has lost its disk and another stands still.
  - {do: kill, auditors: [5], from: cutoff 10 - 200ms, until: cutoff 10 + 1s, how: empty_disk}
  - {do: pause, auditors: [6], from: start 11 + 3s, until: cutoff 11 + 1s}
  - {do: prune, providers: [4], from: start 13 + 2s}
