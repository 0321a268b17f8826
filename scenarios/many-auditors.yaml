# 300 auditors with every challenge real, at a rate that one machine of 32 cores can
# carry. Two epochs are calm, and then comes the bad day of bad-day.yaml.
auditors: 300
providers: 200
items: 60000
epochs: 4
epoch: 90s
warmup: 45s
patience: 60s
farms: 8
clients: {count: 200, processes: 1, lookups_per_second: 50, reads_per_second: 5, jobs_per_epoch: 600, job_surge: {from: start 3, times: 3}}
auditor_groups: {liars/forkers: 20, liars/hoarders: 20, liars/stallers: 20, liars/slanderers: 20, liars/claimants: 19}
provider_groups: {shy: 10, holed: 4, dead: 6, flaky: 40}
acts:
  - {do: answer_only, providers: shy, auditors: liars, from: start 3}
  - {do: lose, providers: holed, percent: 10, how: silence, from: start 3}
  - {do: drop, providers: dead, from: start 3}
  - {do: drop, providers: flaky, percent: 1}

  - {do: cover, auditors: liars, providers: shy, from: start 3}
  - {do: slander, auditors: liars/slanderers, providers: rest, percent: 5, how: late, from: start 3}
  - {do: slander_items, auditors: liars/claimants, providers: rest, from: start 3}
  - {do: equivocate, auditors: liars/forkers, from: start 3}
  - {do: flood, auditors: liars/forkers, from: start 3}
  - {do: withhold, auditors: liars/hoarders, from: start 3}
  - {do: flood, auditors: liars/hoarders, from: start 3}
  - {do: stall, auditors: liars/stallers, from: start 3}
  - {do: phantom, auditors: liars/stallers, from: start 3}
