# Providers hide the loss of a few copies or of a disk, and five of 16 auditors cover for them.
auditors: 16
providers: 10
items: 3000
epochs: 6
epoch: 25s
grace: 4s
params: {answer_ms: 2000}
auditor_groups: {colluders: 5}
provider_groups: {few: 2, refusing: 2, mute: 2, gutted: 1}
acts:
  - {do: lose, providers: few, percent: 0.4, from: start 2}
  - {do: lose, providers: refusing, percent: 6, from: start 2 + 15s}
  - {do: lose, providers: mute, percent: 6, how: silence, from: start 2 + 5s}
  - {do: lose, providers: gutted, percent: 25, from: start 2 + 10s}
  - {do: cover, auditors: colluders, providers: all}
