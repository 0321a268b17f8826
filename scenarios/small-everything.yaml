# full-everything.yaml for one machine. Epoch 2 is calm, five auditors freeze at the cutoff of epoch 3, and epochs 4 and 5 are bad.
auditors: 16
providers: 600
stripes: 300
items: 2000
epoch: 25s
grace: 3s
epochs: 5
skip_first_epoch: true
params: {min_runs: 16, answer_ms: 2000}
warmup: 8s
outcomes_generated: true
real_percent: 20
farms: 1
daemons: {count: 30, hold: 5s}
clients: {count: 50, lookups_per_second: 50, reads_per_second: 10, new_per_second: 1, jobs_per_epoch: 50, job_surge: {from: start 4, times: 3}}
changes:
  - {at: cutoff 2 - 100ms, stripes: 2}
  - {at: cutoff 2 + 5s, stripes: 108, kbit: 2000}
  - {at: cutoff 3 - 100ms, stripes: 2}
  - {at: cutoff 4 + 200ms, stripes: 2, early: 8}
  - {at: cutoff 5 - 100ms, stripes: 2}
auditor_groups: {liars/forkers: 1, liars/hoarders: 1, liars/stallers: 1, liars/slanderers: 1, liars/claimants: 1, teased: 1}
provider_groups: {bad/shy: 30, bad/dead: 18, bad/giant: 1, holed: 12, flaky: 120, teasers: 30, stating/few: 15, stating/most: 3}
largest: bad/giant
acts:
  - {do: drop, providers: flaky, percent: 1, from: start 2}
  - {do: unserved, providers: stating/few, percent: 10, from: start 2}
  - {do: unserved, providers: stating/most, percent: 90, from: start 2}

  - {do: pause, auditors: liars, from: cutoff 3 - 1s, until: cutoff 3 + 4s}

  - {do: answer_only, providers: bad/shy, auditors: liars, from: start 4 + 8s}
  - {do: lose, providers: holed, percent: 10, how: silence, from: start 4 + 8s}
  - {do: drop, providers: bad/dead, from: start 4 + 8s}
  - {do: drop, providers: bad/giant, from: start 4 + 8s}
  - {do: shut_out, providers: teasers, auditors: teased, from: start 4 + 8s}

  - {do: cover, auditors: liars, providers: bad, from: start 4 + 8s}
  - {do: slander, auditors: liars/slanderers, providers: rest, percent: 5, how: late, from: start 4 + 9s}
  - {do: slander_items, auditors: liars/claimants, providers: rest, from: start 4 + 9s}
  - {do: equivocate, auditors: liars/forkers, from: start 4 + 9s}
  - {do: flood, auditors: liars/forkers, from: start 4 + 9s}
  - {do: withhold, auditors: liars/hoarders, from: start 4 + 9s}
  - {do: flood, auditors: liars/hoarders, from: start 4 + 9s}
  - {do: stall, auditors: liars/stallers, from: start 4 + 9s}
  - {do: phantom, auditors: liars/stallers, from: start 4 + 9s}

  - {do: vouch, auditors: liars, providers: bad, from: start 4 + 9s}
  - {do: accuse, auditors: liars, providers: flaky, from: start 4 + 9s}
  - {do: false_alarms, auditors: liars, from: start 4 + 9s}
  - {do: replay_bulletins, auditors: liars/slanderers, from: start 4 + 9s}
  - {do: stall_bulletins, auditors: liars/stallers, from: start 4 + 9s}
  - {do: mute_bulletins, auditors: liars/hoarders, from: start 4 + 9s}
