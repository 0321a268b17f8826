# full-day.yaml with twenty times the look-ups, while the archive lists an hour's stripes of heavy ingest in each epoch.
# A twelfth of the challenges are real, so that auditors have the load of hourly epochs.
auditors: 300
providers: 40000
items: 12000000
epoch: 5m
grace: 6s
epochs: 5
skip_first_epoch: true
warmup: 60s
patience: 30s
outcomes_generated: true
real_percent: 7 # and the providers that lose copies
farms: 2
clients: {count: 10000, processes: 1, lookups_per_second: 10000, reads_per_second: 100, new_per_second: 200, jobs_per_epoch: 21000, job_surge: {from: start 3, times: 3}}
ingest: {every: 1m, stripes: 48}
auditor_groups: {liars/forkers: 20, liars/hoarders: 20, liars/stallers: 20, liars/slanderers: 20, liars/claimants: 19, teased: 15}
provider_groups: {bad/shy: 2000, bad/dead: 1200, bad/giant: 1, bad/region: 2000, holed: 800, flaky: 8000, teasers: 2000}
largest: bad/giant
acts:
  - {do: drop, providers: flaky, percent: 1, from: start 2}
  - {do: answer_only, providers: bad/shy, auditors: liars, from: start 4}
  - {do: lose, providers: holed, percent: 10, how: silence, from: start 4}
  - {do: drop, providers: bad/dead, from: start 4}
  - {do: drop, providers: bad/giant, from: start 4}
  - {do: shut_out, providers: teasers, auditors: teased, from: start 4}
  - {do: drop, providers: bad/region, from: start 5 + 1m, until: start 5 + 2m}

  - {do: cover, auditors: liars, providers: bad, from: start 4}
  - {do: slander, auditors: liars/slanderers, providers: rest, percent: 5, how: late, from: start 4 + 1m}
  - {do: slander_items, auditors: liars/claimants, providers: rest, from: start 4 + 1m}
  - {do: equivocate, auditors: liars/forkers, from: start 4 + 1m}
  - {do: flood, auditors: liars/forkers, from: start 4 + 1m}
  - {do: withhold, auditors: liars/hoarders, from: start 4 + 1m}
  - {do: flood, auditors: liars/hoarders, from: start 4 + 1m}
  - {do: stall, auditors: liars/stallers, from: start 4 + 1m}
  - {do: phantom, auditors: liars/stallers, from: start 4 + 1m}

  - {do: vouch, auditors: liars, providers: bad, from: start 4 + 1m}
  - {do: accuse, auditors: liars, providers: flaky, from: start 4 + 1m}
  - {do: false_alarms, auditors: liars, from: start 4 + 1m}
  - {do: replay_bulletins, auditors: liars/slanderers, from: start 4 + 1m}
  - {do: stall_bulletins, auditors: liars/stallers, from: start 4 + 1m}
  - {do: mute_bulletins, auditors: liars/hoarders, from: start 4 + 1m}
