# The bad day of bad-day.yaml with a tenth of its auditors and providers, for one machine.
auditors: 31
providers: 4000
items: 1200000
epochs: 4
epoch: 60s
grace: 6s
warmup: 15s
patience: 30s
farms: 4
params: {min_runs: 31}
clients: {count: 200, processes: 1, lookups_per_second: 50, reads_per_second: 5, jobs_per_epoch: 2100, job_surge: {from: start 2, times: 3}}
auditor_groups: {liars/forkers: 2, liars/hoarders: 2, liars/stallers: 2, liars/slanderers: 2, liars/claimants: 2, teased: 1}
provider_groups: {shy: 200, holed: 80, dead: 120, flaky: 800, giant: 1, hung: 20, flapping: 20, region: 200, homes: 80, teasers: 200}
largest: giant
acts:
  - {do: answer_only, providers: shy, auditors: liars, from: start 2}
  - {do: lose, providers: holed, percent: 10, how: silence, from: start 2}
  - {do: drop, providers: dead, from: start 2}
  - {do: drop, providers: flaky, percent: 1, from: start 2}
  - {do: drop, providers: giant, from: start 2}
  - {do: drop, providers: hung, how: hang, from: start 2, spread: 30s}
  - {do: drop, providers: flapping, from: start 2, until: start 5, on: 30s, off: 40s, spread: 10s}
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
