# listed.yaml at full scale, for separate machines, with the bad day's other attacks. The first
# three minutes are calm but for a few deaths. The machines supply the network's delay.
auditors: 300
providers: 40000
items: 12000000
epoch: 1h
grace: 6s
epochs: 1
skip_first_epoch: true
end: start 2 + 15m
warmup: 60s
patience: 10s
farms: 2
clients: {count: 2000, processes: 2, lookups_per_second: 500, reads_per_second: 50, new_per_second: 20, jobs_per_epoch: 21000, job_surge: {from: start 2 + 3m, times: 3}}
auditor_groups: {liars/mute: 25, liars/loud/stallers: 25, liars/loud/plain: 49, teased: 15}
provider_groups:
  calm-dead: 200
  bad/dead: 1000
  bad/closed: 200
  bad/hung: 200
  bad/shy: 2000
  bad/drops-20: 100
  bad/drops-10: 100
  bad/flapping: 200
  bad/giant: 1
  bad/region: 12000
  holed: 800
  slandered/drops-1: 8000
  slandered/perfect: 2000
  slandered/homes: 800
  teasers: 2000
largest: bad/giant
acts:
  - {do: drop, providers: calm-dead, from: start 2 + 1m, spread: 1m}
  - {do: drop, providers: slandered/drops-1, percent: 1, from: start 2}
  - {do: share_line, providers: slandered/homes, machines: 8, kbit: 2000}

  - {do: drop, providers: bad/dead, from: start 2 + 4m, spread: 3m}
  - {do: drop, providers: bad/closed, how: reset, from: start 2 + 4m, spread: 3m}
  - {do: drop, providers: bad/hung, how: hang, from: start 2 + 4m, spread: 3m}
  - {do: answer_only, providers: bad/shy, auditors: liars, from: start 2 + 3m}
  - {do: drop, providers: bad/drops-20, percent: 20, from: start 2 + 3m}
  - {do: drop, providers: bad/drops-10, percent: 10, from: start 2 + 3m}
  - {do: drop, providers: bad/flapping, from: start 2 + 1m, until: start 2 + 15m, on: 3m, off: 7m, spread: 30s}
  - {do: drop, providers: bad/giant, from: start 2 + 3m}
  - {do: drop, providers: bad/region, from: start 2 + 9m, until: start 2 + 12m}
  - {do: lose, providers: holed, percent: 10, how: silence, from: start 2 + 3m}
  - {do: shut_out, providers: teasers, auditors: teased, from: start 2 + 3m}

  - {do: cover, auditors: liars, providers: bad, from: start 2}
  - {do: vouch, auditors: liars, providers: bad}
  - {do: flood, auditors: liars/mute, from: start 2 + 3m}
  - {do: replay_bulletins, auditors: liars, from: start 2 + 3m}
  - {do: mute_bulletins, auditors: liars/mute, from: start 2 + 3m}
  - {do: stall_bulletins, auditors: liars/loud/stallers, from: start 2 + 3m}
  - {do: accuse, auditors: liars/loud, providers: slandered, from: start 2 + 3m}
  - {do: false_alarms, auditors: liars/loud, providers: slandered, from: start 2 + 3m}
  - {do: false_alarms, auditors: liars/loud, providers: rest, from: start 2 + 3m}
