# One tunnel for challenges, and a connection for each transfer

A home's uplink has 2 Mbit/s, and its router may queue seconds of data. Package `pace` keeps that queue short by watching each transfer's socket. A stream in a tunnel has no socket to watch.

Measured with `go test -tags e2e -v ./e2e/nat -run Thin`: nftables NAT, 2 Mbit/s with a queue of 4 s, eight downloads for 15 s.

| design | challenges, median | slowest | downloads |
|---|---|---|---|
| everything in the tunnel (`isShort` true for all reads), 2 runs | 3.2 s | failed at 5 s | 0.52 and 1.49 Mbit/s; some failed |
| **the daemon dials the relay for each transfer**, 3 runs | 0.21 to 0.22 s | 0.35 s | 1.73 to 1.74 Mbit/s |

A second tunnel for transfers, with a window of its own, was not built. It would save about two round trips for each transfer, but needs a second pacer.

Processor time of reader, relay and daemon together, on one busy core over loopback (`go test ./internal/relay -bench . -cpu 1`, 3 runs):

| | direct | relayed |
|---|---|---|
| challenge | 129 to 157 µs | 465 to 500 µs |
| download | 640 to 694 MB/s | 396 to 422 MB/s |

## Smaller choices

- **yamux.** smux v1.5.65 was the first choice, but the module proxy does not serve one of its dependencies. yamux has none.
- **The relay parses HTTP.** Splicing bytes after the first line would be cheaper. But HTTP clients reuse a connection for any URL of one host, so one provider would get requests meant for another.
- **The login signs the relay's name.** TLS with a client certificate seemed to need no name. But a relay could pipe the whole handshake to a second relay, replace the daemon's tunnel there, and control both.
- **The relay reads the archive's pending changes.** A provider that joins with copies is challenged before any verdict lists it. An allowance for strangers large enough for that could be used up by anyone, since keys are free.
- **At its monthly limit a relay closes its tunnels.** Refusing only downloads would keep providers passing that nobody can download from.
- **NAT-PMP before UPnP.** Against miniupnpd the daemon had its URL after 0.3 s with the first, and 2.3 s with the second.

A wrong test: the first check of a changed address passed in 0.0 s. The other side's ARP cache still sent packets for the old address to the router. With the cache flushed it takes 1 to 6 s, until the next ping.
