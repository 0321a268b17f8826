# One TLS connection a pair, with two lanes

> Each pair of auditors has one TLS connection, with two lanes.

## Problem

Each of 300 auditors talks to all the others, in 200 MB of memory and 25 MB of traffic an epoch. A third of them may
flood, stall or stop reading. Votes must not wait behind batches, and a healed partition must be noticed quickly.

## Options

| | for | against |
|---|---|---|
| QUIC | streams, so lanes come free | a TLS and congestion stack outside the kernel and the standard library, for two lanes; not built |
| two TCP connections a pair | no framing beyond a length | twice the handshakes, sockets and heartbeats; "connected" has four states; not built |
| **one connection, messages cut into 16 KiB frames** | one up or down state a peer | needs `TCP_NOTSENT_LOWAT`, or the kernel's buffer holds the bulk data in front of the vote |

Measured with `go test ./internal/exchange/peer -run '^$' -bench . -cpu 4` on a busy AMD EPYC virtual machine: 28 KB of heap and
stacks for one end of a connection, so 8 MB for 299 peers; 76 µs for a round trip on loopback; 2.5 s to connect 100
members (4,950 handshakes).

## Decisions

- **A full queue drops the connection, never one message.** The layer above compares holdings when a peer comes up. If
  single messages could vanish it would need timers for every kind.
- **Fair by time, not by turn.** Messages differ in cost by a factor of a thousand (a duplicate against a pairing), so
  the inbox serves the peer whose messages have taken the least time so far.
- **Exactly one of a pair dials,** chosen by the parity of their IDs, so everyone dials half. Letting both dial would
  bring a restarted auditor back up to a second sooner, but two simultaneous connections then need a tie-break that
  loses messages.
- **Heartbeats follow the epoch length.** One a second looks free, but is 25 bytes × 299 peers × 3,600 s = 27 MB in an
  hourly epoch, more than the whole budget. Every 2.5 s still came to 11 MB, so peers now [take turns](../runs/one-machine.md#heartbeats-in-turns). Kernel
  keepalives would not wake the process, but do not notice a peer that is paused.
- **Silence is counted in ticks, not seconds.** With a read deadline, a process that was paused wakes to find all 299
  deadlines passed, and redials everyone just when it is behind.
- **A dial gives up after 2 s.** The kernel's retries slow down, so after a long partition a patient dial finds the
  healed path much later than a fresh one.
- **The server speaks first after the handshake.** In TLS 1.3 the client finishes before the server has checked its key,
  so a removed auditor would otherwise report its peers as up, over and over.
