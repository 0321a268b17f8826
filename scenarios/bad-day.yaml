# Full scale with every challenge real, in one-minute epochs. From the second
# epoch everything goes wrong at once. It is meant for separate machines.
auditors: 300
providers: 40000
items: 12000000
large_percent: 0.05
epochs: 11
epoch: 60s
grace: 6s
warmup: 45s
patience: 30s
farms: 1
clients: {count: 2000, processes: 2, lookups_per_second: 500, reads_per_second: 50, jobs_per_epoch: 21000, job_surge: {from: start 2, times: 3}}
auditor_groups: {liars/forkers: 20, liars/hoarders: 20, liars/stallers: 20, liars/slanderers: 20, liars/claimants: 19, teased: 1}
provider_groups: {shy: 2000, holed: 800, dead: 1200, flaky: 8000, giant: 1, hung: 200, flapping: 200, region: 2000, homes: 800, teasers: 2000}
largest: giant
acts:
  - {do: answer_only, providers: shy, auditors: liars, from: start 2}
  - {do: lose, providers: holed, percent: 10, how: silence, from: start 2}
  - {do: drop, providers: dead, from: start 2}
  - {do: drop, providers: flaky, percent: 1, from: start 2}
  - {do: drop, providers: giant, from: start 2}
  - {do: drop, providers: hung, how: hang, from: start 2, spread: 30s}
  - {do: drop, providers: flapping, from: start 2, until: start 11, on: 30s, off: 40s, spread: 10s}
  - {do: drop, providers: region, from: start 2 + 45s, until: start 2 + 100s}
  - {do: shut_out, providers: teasers, auditors: teased, from: start 2}
  - {do: share_line, providers: homes, machines: 4, kbit: 20000}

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
