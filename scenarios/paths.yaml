# Providers whose networks are hard on datagrams, and providers that hide behind
# them. The first must all pass. Those that drop 12% fail in every epoch, and
# so do those that refuse connections.
auditors: 4
providers: 60
items: 3000
large_percent: 1
epochs: 3
epoch: 30s
grace: 3s
params: {answer_ms: 2000}
clients: {count: 5, lookups_per_second: 10, reads_per_second: 10}
provider_groups: {blocked: 5, cut: 5, narrow: 5, lossy: 5, flaky: 5, dropping: 3, sly: 3, mute: 3, closed: 2}
acts:
  - {do: block_udp, providers: blocked}
  - {do: block_udp, providers: cut, from: start 2 + 7s}
  - {do: small_mtu, providers: narrow}
  - {do: lose_packets, providers: lossy, percent: 2}
  - {do: drop, providers: flaky, percent: 1}
  - {do: drop, providers: dropping, percent: 12}
  - {do: refuse_ordinary, providers: sly, percent: 15, how: reset}
  - {do: refuse_ordinary, providers: mute, percent: 15}
  - {do: refuse_ordinary, providers: closed, how: reset, from: start 2}
