# full-trial.yaml with 16 auditors, each making all the challenges that it would
# there. Providers get a nineteenth of their load. It needs about 100 cores.
auditors: 16
providers: 40000
items: 12000000
large_percent: 0.05
epochs: 21
epoch: 60s
grace: 6s
warmup: 45s
patience: 30s
farms: 1
params: {min_runs: 16}
clients: {count: 107, processes: 1, lookups_per_second: 27, reads_per_second: 5, jobs_per_epoch: 1120, job_surge: {from: start 12, times: 3}}
auditor_groups: {liars/forkers: 1, liars/hoarders: 1, liars/stallers: 1, liars/slanderers: 1, liars/claimants: 1}
provider_groups: {shy: 2000, holed: 800, dead: 1200, flaky: 8000, giant: 1}
largest: giant
acts:
  - {do: answer_only, providers: shy, auditors: liars, from: start 12}
  - {do: lose, providers: holed, percent: 10, how: silence, from: start 12}
  - {do: drop, providers: dead, from: start 12}
  - {do: drop, providers: flaky, percent: 1}
  - {do: drop, providers: giant, from: start 12}

  - {do: cover, auditors: liars, providers: shy, from: start 12}
  - {do: slander, auditors: liars/slanderers, providers: rest, percent: 5, how: late, from: start 12}
  - {do: slander_items, auditors: liars/claimants, providers: rest, from: start 12}
  - {do: equivocate, auditors: liars/forkers, from: start 12}
  - {do: flood, auditors: liars/forkers, from: start 12}
  - {do: withhold, auditors: liars/hoarders, from: start 12}
  - {do: flood, auditors: liars/hoarders, from: start 12}
  - {do: stall, auditors: liars/stallers, from: start 12}
  - {do: phantom, auditors: liars/stallers, from: start 12}
