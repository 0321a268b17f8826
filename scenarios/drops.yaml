# Providers that drop reads. Those that drop 1% must pass. Those that drop 12% or
# more fail in every epoch, whether they stay silent or reset the connection.
auditors: 4
providers: 60
items: 3000
large_percent: 1
epochs: 3
epoch: 30s
grace: 3s
params: {answer_ms: 2000}
clients: {count: 5, lookups_per_second: 10, reads_per_second: 10}
provider_groups: {flaky: 5, dropping: 3, sly: 3, mute: 3, closed: 2}
acts:
  - {do: drop, providers: flaky, percent: 1}
  - {do: drop, providers: dropping, percent: 12}
  - {do: shirk, providers: sly, percent: 15, how: reset}
  - {do: shirk, providers: mute, percent: 15}
  - {do: shirk, providers: closed, how: reset, from: start 2}
