# How long bad providers stay listed at the hourly rate of challenges, while 33 of
# 100 auditors lie. It takes five and a half minutes, and needs about 16 idle cores.
auditors: 100
providers: 4000
items: 120000
epoch: 1h
grace: 6s
epochs: 1
skip_first_epoch: true
end: start 2 + 5m
warmup: 30s
patience: 20s
farms: 4
network: {sites: 5, round_trip: 200ms}
clients: {count: 100, processes: 2, reads_per_second: 50, new_per_second: 30}
auditor_groups: {liars/mute: 8, liars/loud/stallers: 8, liars/loud/plain: 17, teased: 5}
provider_groups:
  bad/dead: 120
  bad/closed: 40
  bad/hung: 40
  bad/shy: 200
  bad/drops-20: 40
  bad/drops-10: 40
  bad/napping: 40
  bad/flapping: 40
  bad/region: 1200
  slandered/drops-1: 200
  slandered/perfect: 200
  slandered/homes: 80
  teasers: 200
acts:
  - {do: drop, providers: bad/dead, from: start 2 + 30s, spread: 60s}
  - {do: drop, providers: bad/closed, how: reset, from: start 2 + 30s, spread: 60s}
  - {do: drop, providers: bad/hung, how: hang, from: start 2 + 30s, spread: 60s}
  - {do: answer_only, providers: bad/shy, auditors: liars, from: start 2 + 30s, spread: 60s}
  - {do: drop, providers: bad/drops-20, percent: 20, from: start 2 + 30s}
  - {do: drop, providers: bad/drops-10, percent: 10, from: start 2 + 30s}
  - {do: drop, providers: bad/napping, from: start 2 + 30s, until: start 2 + 210s, spread: 20s}
  - {do: drop, providers: bad/flapping, from: start 2 + 30s, until: start 2 + 270s, on: 45s, off: 45s, spread: 20s}
  - {do: drop, providers: bad/region, from: start 2 + 120s, until: start 2 + 210s}
  - {do: drop, providers: slandered/drops-1, percent: 1, from: start 2}
  - {do: share_line, providers: slandered/homes, machines: 8, kbit: 2000}
  - {do: shut_out, providers: teasers, auditors: teased, from: start 2 + 30s}

  - {do: cover, auditors: liars, providers: bad, from: start 2}
  - {do: vouch, auditors: liars, providers: bad}
  - {do: replay_bulletins, auditors: liars}
  - {do: mute_bulletins, auditors: liars/mute, from: start 2 + 30s}
  - {do: stall_bulletins, auditors: liars/loud/stallers, from: start 2 + 30s}
  - {do: accuse, auditors: liars/loud, providers: slandered, from: start 2 + 30s}
  - {do: false_alarms, auditors: liars/loud, providers: slandered, from: start 2 + 30s}
  - {do: false_alarms, auditors: liars/loud, providers: rest, from: start 2 + 30s}
