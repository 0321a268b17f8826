# Challenges use a bare socket, and reset it

> Challenges use a bare socket, not `net/http`, and reset it. *Now the ordinary read, one of the paths in [challenge-path](challenge-path.md).*

## Problem

An auditor needs 5,000 verified challenges a second on one core, each on a new connection. With a fifth of providers silent
for the whole 5 s, thousands are waiting at any time, inside a memory budget of 200 MB.

## Options

`go run ./connections -client bare|transport -n 10000`, and with `-silent`, in `experiments/`. The client has one core and 32
challenges in flight; the real daemon is another process. CPU is user plus system time, three runs each, on a shared AMD EPYC
machine at a load of about 15. On loopback the client also pays for part of the server's TCP work.

| | CPU for each | a second a core | waiting challenge | our ports in TIME_WAIT |
|---|---|---|---|---|
| `http.Transport`, no keep-alive | 156, 167, 193 µs | 5,200 to 6,400 | 32.8 KB | 22 to 26 |
| socket and `http.ReadResponse` | 117, 118, 119 µs | 8,400 to 8,500 | 9.8 KB | 0 |

fasthttp was not measured: one of its dependencies could not be installed.

## Choice

The bare socket. It writes its own one-line request and leaves parsing to `net/http`. It takes a read buffer only after the
first byte arrives, so the cap of 8,192 waiting challenges costs 80 MB, where `Transport` would take 270 MB.

It closes with a reset. TIME_WAIT was expected to sink `Transport`, and did not: with `Connection: close` the server nearly
always closes first and inherits the wait. But that is the provider's choice. One that never closes first would hold one of
our ports for a minute for each challenge, and the same happens after every timeout. A reset leaves no state on either side.

Ports ran out anyway, in a run with 112,000 sockets on one machine: every dial failed with "address already in use".
`Dialer.DialTCP` binds to port 0 even when given no source, and that needs a port that no other socket holds. A plain connect
needs only a free pair of ports for that target. So the dialer now binds only for a source address, and then on Linux with
`IP_BIND_ADDRESS_NO_PORT`. Run again after that, on a busier machine, the socket took 79, 94 and 98 µs (10,200 to 12,600 a
second a core) and `Transport` 113, 129 and 138 µs. The daemon spent 220 to 250 µs of CPU on each challenge.

## Eight packets, of which three said nothing

Where traffic passes through a tunnel, a challenge costs mostly its packets. The kernel's counters showed 8.0: two for the
handshake, the request, the answer, the reset, and three bare acknowledgements. Linux acknowledges at once at the start of
a connection, to help a slow start that a 3 KB answer never needs.

| | packets |
|---|---|
| before | 8.0 |
| both sides delay acknowledgements (`TCP_QUICKACK` off), and the provider closes with its answer | 6.1, with a fifth of providers dead or slow |
| **the same, but the provider waits for our reset** | 5.0; 5.3 with a fifth dead or slow |

Closing with the answer was meant to free the descriptor at no cost, since the FIN shares the answer's packet. But the reader
then acknowledges at once. These counts are over loopback, where an answer is one packet. At an MTU of 1,500 it is one to four.
Two of the three savings are the reader's, so they apply with any provider, and clients set the same option. TCP Fast Open
was not tried: its cookie would let a provider recognize a returning auditor.

## Below `net.Dialer`

Four auditors ran one epoch of two slots from `dead-and-slow.yaml`. The three builds ran at the same time, on a machine at a
load of 80, which slows all of them. CPU is the auditors' whole processes, over connections opened.

| | CPU for each |
|---|---|
| before | 257 µs |
| five packets, one allocation for the bytes, and a verifier that does not recurse down the tree | 230 µs |
| **and a socket made with system calls, then handed to Go's poller** | 200 µs |

The profile had suggested 7% for the last step, too little for 100 lines of Linux code. It gave 13%. `net.Dialer` makes
contexts, parses the address that we had just printed, and asks the kernel for both ends' names. Other systems keep it.

Copying stacks was 5%. Growing each goroutine's stack to 8 KB at its start changed little, because the copy happened later, ten
levels down in the verifier. Half of what remains is system calls.

Go's profile accounted for only 85% of the process's time. `perf` found most of the rest in the runtime's monitor thread, which
polls every 70 µs after each burst of system calls. A timer slack of 1 ms took a healthy slot from 183 to 167 µs a challenge,
so the auditor's systemd unit sets it. The figures above are without it.

## Bursts

The runner woke every 20 ms and started about 30 challenges, each time with cold caches. Waking every 100 ms, with both builds
running together, took an auditor from 212 to 184 µs a challenge, and the providers' side from 122 to 96. The gaps are random,
so that auditors' bursts do not coincide. That broke the test that nothing is asked just after a cutoff, and so the last gap
now ends where the hush begins.

Challenges for each second of the busiest auditor's processor, by `bin/meshlab run scenarios/dead-and-slow.yaml`, with no
timer slack. The machine was shared, and its other work moved the result more than any change did. Epoch 1 also pays for
starting, and for 8 s of the next epoch's challenges.

| build | the machine's load | epoch 1 | epoch 2 |
|---|---|---|---|
| `net.Dialer`, five packets | 20 | 3,900 | 4,200 |
| plain socket, at the same time | 20 | 4,200 | 4,600 |
| plain socket | 60 to 120 | 4,000 | 4,500 |
| and bursts | 27, falling to 15 | 4,980 | 7,000 |
| the same again | 15 to 26 | 7,500 | 8,600 |

So the target of 5,000 is met in three epochs of four.

## Could `net.Dialer` come back?

The hand-made socket is 118 lines of plumbing, and was chosen before bursts made the target easier. So `90e404c` was built both
ways, the rival with `net.Dialer` and a `Control` function for the same options. Each ran
`bench/close.sh scenarios/dead-and-slow.yaml` three times, in turn, on three cores of a machine at a load of 7 to 64, with no timer
slack. Every run made all its challenges and failed no good provider.

| challenges for each second of the busiest auditor's processor | run 1, by epoch | run 2 | run 3 | median | memory, MB |
|---|---|---|---|---|---|
| **hand-made socket** | 6,410; 7,530 | 6,640; 9,120 | 7,660; 8,990 | 7,600 | 85 to 88 |
| `net.Dialer` | 5,710; 6,820 | 6,570; 7,570 | 5,760; 6,320 | 6,450 | 98 to 104 |

`net.Dialer` meets 5,000 on loopback, but separate machines gave about 15% less than loopback. That makes its six epochs 4,850 to
6,440, with two under the target, and the socket's 5,450 to 7,750. At full scale 10 to 13 auditors of 300 miss it as things are.
So the socket stays.

The rival is `go run ./connections -client dialer` in `experiments/`. There, with `-n 30000`, a challenge takes 77, 81 and 81 µs
against 65, 72 and 72. It enters through `Config.Dial`, which adds one context to its cost.

## Servers close connections

Writing our own client left out something that `Transport` does. HTTP lets a server close an idle connection at any moment, and
expects a `GET` to be sent again. Ours reported "no answer", so a stock server that closed between the tree file and the data
failed a challenge. Now a request that gets no byte on a used connection is sent once more on a new one, within the same 5 s.
A request on a new connection still has one try, and so has every challenge to a daemon.

A server also gives up on a reader that stops taking bytes: our daemon after 30 s. In a test, a read whose consumer paused ended at
3.9 of 50 MB, as the provider's fault. A long read now reconnects if the broken connection gave it any verified bytes. That
gives a hostile provider nothing new, since it could already send one group every 5 s.

## Whose fault is it?

"Not asked" never counts against a provider, so a provider must not be able to cause it. The rule is that everything is the
provider's fault, except a short list of causes that no packet can produce. Four cases took thought:

- **An address that the guard refuses** looks like our own decision. But as "not asked", a provider could point its name at a
  loopback address and keep its last passing standing for ever. It is "no answer".
- **A failed lookup** is "no answer", because providers run their own name servers. An auditor whose resolver is down
  therefore reports wrongly on named providers, and counts among the faulty.
- **"Network unreachable"** comes from a missing local route, or from an ICMP message that anyone can send. Connecting a UDP
  socket, which sends nothing, tells them apart. No test covers this branch, since it needs a machine with no route.
- **A timeout after our own pause** is not the provider's. Checking how late the deadline fired is not enough: a pause can
  use up most of the time and still end before it. So a timer measures gaps while challenges are in flight, and silence
  becomes "not asked" if they add up to a fifth of the time to answer.

The guard resolves names itself and dials only literal addresses, so a name cannot change between the check and the connection.
