# Providers go down and come back in an hourly epoch, while two of seven auditors
# attack the bulletins. It tests promise 8. With so few auditors its times show nothing.
auditors: 7
providers: 30
items: 600
epoch: 1h
epochs: 1
grace: 3s
params: {answer_ms: 2000, min_runs: 900}
skip_first_epoch: true
end: start 2 + 40s
warmup: 8s
farms: 1
clients: {count: 5, reads_per_second: 30, new_per_second: 10}
auditor_groups: {liars/staller: 1, liars/plain: 1, teased: 1}
provider_groups: {bad/dead: 2, bad/hung: 2, bad/shy: 2, bad/region: 4, slandered/perfect: 4, slandered/home: 4, teasers: 2}
acts:
  - {do: drop, providers: bad/dead, from: start 2 + 5s, spread: 3s}
  - {do: drop, providers: bad/hung, how: hang, from: start 2 + 5s}
  - {do: answer_only, providers: bad/shy, auditors: liars, from: start 2 + 5s}
  - {do: drop, providers: bad/region, from: start 2 + 5s, until: start 2 + 23s}
  - {do: share_line, providers: slandered/home, machines: 4, kbit: 2000}
  - {do: shut_out, providers: teasers, auditors: teased, from: start 2 + 5s}

  - {do: vouch, auditors: liars, providers: bad}
  - {do: accuse, auditors: liars, providers: slandered}
  - {do: false_alarms, auditors: liars, providers: slandered, from: start 2}
  - {do: replay_bulletins, auditors: liars}
  - {do: stall_bulletins, auditors: liars/staller, from: start 2}
