# Full scale with every challenge real, in one-minute epochs. From the second
# epoch everything goes wrong at once. It is meant for separate machines.
auditors: 300
providers: 40000
items: 12000000
large_percent: 0.05
epochs: 11
epoch: 60s
warmup: 45s
patience: 30s
farms: 1
clients: {count: 2000, processes: 2, lookups_per_second: 500, reads_per_second: 50, jobs_per_epoch: 21000, job_surge: {from: start 2, times: 3}}
auditor_groups: {liars/forkers: 20, liars/hoarders: 20, liars/stallers: 20, liars/slanderers: 20, liars/claimants: 19}
provider_groups: {shy: 2000, holed: 800, dead: 1200, flaky: 8000, giant: 1}
largest: giant
acts:
  - {do: answer_only, providers: shy, auditors: liars, from: start 2}
  - {do: lose, providers: holed, percent: 10, how: silence, from: start 2}
  - {do: drop, providers: dead, from: start 2}
  - {do: drop, providers: flaky, percent: 1, from: start 2}
  - {do: drop, providers: giant, from: start 2}

  - {do: cover, auditors: liars, providers: shy, from: start 2}
  - {do: slander, auditors: liars/slanderers, providers: rest, percent: 5, how: late, from: start 2}
  - {do: slander_items, auditors: liars/claimants, providers: rest, from: start 2}
  - {do: equivocate, auditors: liars/forkers, from: start 2}
  - {do: flood, auditors: liars/forkers, from: start 2}
  - {do: withhold, auditors: liars/hoarders, from: start 2}
  - {do: flood, auditors: liars/hoarders, from: start 2}
  - {do: stall, auditors: liars/stallers, from: start 2}
  - {do: phantom, auditors: liars/stallers, from: start 2}
