# A bad day with everything on: stripes, daemons that follow verdicts and state losses, a change at each cutoff, and 10,000 clients.
# Epoch 2 is calm, 99 auditors freeze at the cutoff of epoch 3, and epochs 4 to 6 are bad. In epoch 6 liars show batches at the last moment.
# An epoch is a 24th of an hour. So a 24th of the providers are really challenged, and a 24th follow
# verdicts, which gives auditors the requests a second of hourly epochs. Batches, statements and jobs are a whole hour's.
auditors: 300
providers: 40000
stripes: 224000 # with 12 million items
items: 100000   # have whole copies, for reads and jobs
epoch: 150s # no slot begins in the 5 s after a cutoff
grace: 10s
epochs: 6
skip_first_epoch: true
warmup: 60s
patience: 90s
outcomes_generated: true
real_percent: 2 # and the 2% that lose copies
farms: 1
profiled: 8
daemons: {count: 1667, hold: 30s}
clients: {count: 10000, lookups_per_second: 1000, reads_per_second: 100, new_per_second: 20, jobs_per_epoch: 21000, job_surge: {from: start 4, times: 3}}
changes:
  - {at: cutoff 2 - 700ms, stripes: 2}
  - {at: cutoff 2 + 33s, stripes: 108, kbit: 2000}
  - {at: cutoff 3 - 700ms, stripes: 2}
  - {at: cutoff 4 - 100ms, stripes: 2, early: 150}
  - {at: cutoff 4 + 33s, stripes: 108, kbit: 2000}
  - {at: cutoff 5 - 700ms, stripes: 2}
  - {at: cutoff 6 - 100ms, stripes: 2, early: 150}
auditor_groups: {liars/forkers: 20, liars/hoarders: 20, liars/stallers: 20, liars/slanderers: 20, liars/claimants: 19, teased: 15}
provider_groups: {bad/shy: 2000, bad/dead: 1200, bad/giant: 1, holed: 800, flaky: 8000, teasers: 2000, stating/few: 1000, stating/most: 200}
largest: bad/giant
acts:
  - {do: drop, providers: flaky, percent: 1, from: start 2}
  - {do: unserved, providers: stating/few, percent: 10, from: start 2}
  - {do: unserved, providers: stating/most, percent: 90, from: start 2}

  - {do: pause, auditors: liars, from: cutoff 3 - 1s, until: cutoff 3 + 25s}

  - {do: answer_only, providers: bad/shy, auditors: liars, from: start 4 + 40s}
  - {do: lose, providers: holed, percent: 10, how: silence, from: start 4 + 40s}
  - {do: drop, providers: bad/dead, from: start 4 + 40s}
  - {do: drop, providers: bad/giant, from: start 4 + 40s}
  - {do: shut_out, providers: teasers, auditors: teased, from: start 4 + 40s}

  - {do: cover, auditors: liars, providers: bad, from: start 4 + 40s}
  - {do: slander, auditors: liars/slanderers, providers: rest, percent: 5, how: late, from: start 4 + 50s, until: cutoff 5 + 5s}
  - {do: slander, auditors: liars/slanderers, providers: rest, percent: 5, how: last, from: cutoff 5 + 5s}
  - {do: slander_items, auditors: liars/claimants, providers: rest, from: start 4 + 50s}
  - {do: equivocate, auditors: liars/forkers, from: start 4 + 50s}
  - {do: flood, auditors: liars/forkers, from: start 4 + 50s}
  - {do: withhold, auditors: liars/hoarders, from: start 4 + 50s}
  - {do: flood, auditors: liars/hoarders, from: start 4 + 50s}
  - {do: stall, auditors: liars/stallers, from: start 4 + 50s}
  - {do: phantom, auditors: liars/stallers, from: start 4 + 50s}

  - {do: vouch, auditors: liars, providers: bad, from: start 4 + 50s}
  - {do: accuse, auditors: liars, providers: flaky, from: start 4 + 50s}
  - {do: false_alarms, auditors: liars, from: start 4 + 50s}
  - {do: replay_bulletins, auditors: liars/slanderers, from: start 4 + 50s}
  - {do: stall_bulletins, auditors: liars/stallers, from: start 4 + 50s}
  - {do: mute_bulletins, auditors: liars/hoarders, from: start 4 + 50s}
