# full.yaml and bad-day.yaml in one run, which saves setting up a thousand machines
# twice: eleven calm epochs, the first of them to warm up, and then the bad day.
auditors: 300
providers: 40000
items: 12000000
large_percent: 0.05
epochs: 21
epoch: 60s
grace: 6s
warmup: 45s
patience: 30s
farms: 1
clients: {count: 2000, processes: 1, lookups_per_second: 500, reads_per_second: 50, jobs_per_epoch: 21000, job_surge: {from: start 12, times: 3}}
auditor_groups: {liars/forkers: 20, liars/hoarders: 20, liars/stallers: 20, liars/slanderers: 20, liars/claimants: 19, teased: 1}
provider_groups: {shy: 2000, holed: 800, dead: 1200, flaky: 8000, giant: 1, hung: 200, flapping: 200, region: 2000, homes: 800, teasers: 2000}
largest: giant
acts:
  - {do: answer_only, providers: shy, auditors: liars, from: start 12}
  - {do: lose, providers: holed, percent: 10, how: silence, from: start 12}
  - {do: drop, providers: dead, from: start 12}
  - {do: drop, providers: flaky, percent: 1}
  - {do: drop, providers: giant, from: start 12}
  - {do: drop, providers: hung, how: hang, from: start 12, spread: 30s}
  - {do: drop, providers: flapping, from: start 12, until: start 21, on: 30s, off: 40s, spread: 10s}
  - {do: drop, providers: region, from: start 12 + 45s, until: start 12 + 100s}
  - {do: shut_out, providers: teasers, auditors: teased, from: start 12}
  - {do: share_line, providers: homes, machines: 4, kbit: 20000}

  - {do: cover, auditors: liars, providers: shy, from: start 12}
  - {do: slander, auditors: liars/slanderers, providers: rest, percent: 5, how: late, from: start 12}
  - {do: slander_items, auditors: liars/claimants, providers: rest, from: start 12}
  - {do: equivocate, auditors: liars/forkers, from: start 12}
  - {do: flood, auditors: liars/forkers, from: start 12}
  - {do: withhold, auditors: liars/hoarders, from: start 12}
  - {do: flood, auditors: liars/hoarders, from: start 12}
  - {do: stall, auditors: liars/stallers, from: start 12}
  - {do: phantom, auditors: liars/stallers, from: start 12}

  - {do: vouch, auditors: liars, providers: shy}
  - {do: vouch, auditors: liars, providers: dead}
  - {do: accuse, auditors: liars, providers: flaky, from: start 12}
  - {do: false_alarms, auditors: liars, from: start 12}
  - {do: replay_bulletins, auditors: liars/slanderers, from: start 12}
  - {do: stall_bulletins, auditors: liars/stallers, from: start 12}
  - {do: mute_bulletins, auditors: liars/hoarders, from: start 12}
