# Bounding what strangers make an auditor hold

> Connections take places by their size, and handshakes take turns by source.

## Problem

The [history checker's](history-checker.md) flood took an auditor from 9 MB to between 126 and 197 MB. Connections were limited to 2,048, and
we took each to cost 23 kB. Neither the cost nor the limit held. This is the live memory after 4,000 requests that wait, as for the next verdict
(`go test ./internal/auditor -run HeldRequests -v`, which counts the test's own sockets too):

| each request has | before | after |
|---|---|---|
| nothing unusual | 47 MB | 25 MB |
| a header of 7 kB | 56 MB | 23 MB |
| 1,200 header lines, or query fields | 288 MB | 21 MB |
| a body that it never sends | 74 MB, with all 4,000 held | 17 MB |

The last row had no bound. `net/http` does not notice a closed connection while a body is unread, so the request outlived its place by up to 25 s.
Requests behind the [brake](client-floods.md) did too, on purpose, so that hanging up could not run its limiter into debt.

## Options

Only the last was built.

| option | |
|---|---|
| fewer connections, and nothing else | Halves the first three rows, and leaves the fourth. |
| a smaller header | `net/http` allows 4 KiB over any limit, which is 800 lines. Browsers need about that many bytes. |
| a soft memory limit | The memory is live, so the collector would only spin. |
| take waiting connections out of `net/http` | Cheaper for each, but a second HTTP server to write, and no help against half a header. |
| **1,024 places, taken by size** | Chosen. |

The listener counts a request's bytes, lines and fields as they are read, and the size of each write. A connection keeps the places of its costliest request.
Losing them ends its context, and no more are accepted while too many such connections are still being served.

The checker's flood then peaked at 62 MB, against 126 MB just before (`bin/history local --scenario history/scenarios/flood.yaml`, on five cores of a shared
AMD EPYC machine). With 2,000 clients on four auditors and 1,000 look-ups a second in `meshlab`, none of 24,000 look-ups failed, before or after.

## Handshakes

TLS shows who is calling only after the server's signature and key exchange. A list of members' addresses would miss those behind a name or NAT,
and a token in the first message would need a key that only members share. So every handshake waits, after its first message, at a turnstile of 200 a second. Sources
take turns, and only the first in line holds a reservation, so one that leaves causes no debt. The brake now uses the same turnstile.

## What it does not do

A member or client that shares a flooder's address shares its line and its evictions. A flood from more addresses than there are places evicts at random.
Uploads of a module that a signed record names have their own 32 MiB. Memory in a flood was not measured at 300 auditors, where the calm 110 to 130 MB
and these 53 MB would make 165 to 185.
