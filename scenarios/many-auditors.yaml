# 300 auditors with every challenge real, at a rate that one machine of 32 cores can
# carry. One epoch is calm, and then comes the bad day of bad-day.yaml.
auditors: 300
providers: 100
items: 30000
epochs: 3
epoch: 2m
grace: 6s
warmup: 45s
patience: 60s
farms: 8
clients: {count: 200, processes: 1, lookups_per_second: 50, reads_per_second: 5, jobs_per_epoch: 600, job_surge: {from: start 2, times: 3}}
auditor_groups: {liars/forkers: 20, liars/hoarders: 20, liars/stallers: 20, liars/slanderers: 20, liars/claimants: 19}
provider_groups: {shy: 5, holed: 2, dead: 3, flaky: 20}
acts:
  - {do: answer_only, providers: shy, auditors: liars, from: start 2}
  - {do: lose, providers: holed, percent: 10, how: silence, from: start 2}
  - {do: drop, providers: dead, from: start 2}
  - {do: drop, providers: flaky, percent: 1}

  - {do: cover, auditors: liars, providers: shy, from: start 2}
  - {do: slander, auditors: liars/slanderers, providers: rest, percent: 5, how: late, from: start 2}
  - {do: slander_items, auditors: liars/claimants, providers: rest, from: start 2}
  - {do: equivocate, auditors: liars/forkers, from: start 2}
  - {do: flood, auditors: liars/forkers, from: start 2}
  - {do: withhold, auditors: liars/hoarders, from: start 2}
  - {do: flood, auditors: liars/hoarders, from: start 2}
  - {do: stall, auditors: liars/stallers, from: start 2}
  - {do: phantom, auditors: liars/stallers, from: start 2}

  - {do: vouch, auditors: liars, providers: shy}
  - {do: vouch, auditors: liars, providers: dead}
  - {do: accuse, auditors: liars, providers: flaky, from: start 2}
  - {do: false_alarms, auditors: liars, from: start 2}
  - {do: replay_bulletins, auditors: liars/slanderers, from: start 2}
  - {do: stall_bulletins, auditors: liars/stallers, from: start 2}
  - {do: mute_bulletins, auditors: liars/hoarders, from: start 2}
