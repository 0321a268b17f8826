# From the certificate to the client

> Clients stop searching for a verdict that is not out yet, and get their row with it.

*A client now [waits at several auditors before the cutoff](several-waits-before-the-cutoff.md).*

## Problem

On 300 machines the median auditor had the certificate 0.75 s after cutoff, and 99% of clients had a row after 3.0 to 3.8 s
([first-300-machines](../runs/first-300-machines.md)). Nine clients in ten were 0.8 s or more behind the median auditor, although 99% of auditors
were within 0.5 s of it. The processes that host clients also ran out of descriptors, and on [one machine](../runs/one-machine.md) their requests
piled up. We had blamed idle connections, syncs and the laboratory's re-running of jobs.

## What it was

**Every read and job searched for a verdict that was not out yet.** From the cutoff on, the clock calls for the new verdict. A read
therefore called `Latest`, which asks up to 100 auditors before it believes that there is none, each on a new connection. At 400
reads and jobs a second that is up to 40,000 connections a second, just when auditors are agreeing and clients are to check
the result. Now a read relies on `Next` if one is waiting. Otherwise all share one search, which hears two auditors in the first
10 s. The price is that two liars can keep such a client on the last verdict for those seconds.

**Asking more servers fed itself.** A process that is short of processor time finds every server slow, and then asked up to 32 for each
request. Our first fix left this in, and collapsed the first time that the machine was busy: 45 s for a verdict.

| option | |
|---|---|
| a budget of extra requests for each client | A thousand clients have a thousand budgets, and one busy client would run out when its server froze. |
| a delay that follows measured answers | A liar could stretch it, by answering just in time. |
| **measure how late our own timer ran, and wait 20 times that** | Chosen. No server has a say in it, and on an idle machine it changes nothing. |

Only the last was built. The most servers at once also fell to 16.

**A job cost six requests to auditors,** a record and a question about the module to each of three. Their idle connections
pushed out the one to the client's own auditor. The answer to the record now says whether to send the module, and the connection is
closed. Keeping the same three auditors would spare the connections, but if all three colluded they could tell a provider that it was safe to cheat.

## What is left on the path

| step | before | now |
|---|---|---|
| the head, to a request that is held | half a round trip | the same |
| certificates checked, 1.3 ms each | one for each server that answered | one |
| syncs | 2; the first time 4, with 100 KB of charter | 2; the founding charter is in the genesis |
| the row | a round trip; two if its connection was pushed out | none: its proof comes in a header of the head |
| after a verdict that came when a later one was due | a search of up to 100 auditors, for up to 2 s | one of 8 |

The row is free only to a client that names it beforehand, with `NextAnswer`. The laboratory's clients do, and each still picks
its row at random and checks the proof. Any other question takes one more round trip.

We kept the two syncs. For 500 clients at once on two cores, replacing the file took 180 to 200 ms (370 ms the first time), and
writing in place or appending 40 to 60 ms. But a torn write in place looks like damage, and a client must not guess which of the two it
has found. Two copies would settle that, for a gain of about 0.1 s that only a crowd on one machine would see.

Re-running jobs was about 2% of a crowd's time, and stays. Collecting garbage was about 20%, since each round scans the stacks of all the
clients, so crowds now collect a quarter as often.

## Waiting through an outage

`Next` was one race over all servers, with each request held for up to 35 s. A server that has lost power looks just like one that
is waiting, and servers that refuse were run through at full speed. It is now a loop with a beat, a short life for each request once
the verdict is late, and a limit on new ones. `go test ./internal/access/remote -run TheWait -v` has 300 servers on a virtual clock. These are the
seconds from publication to the client, and its requests since the cutoff. The old code ran twice, from 60 s and from 10 s before
cutoff; the new one 100 times, from 10 s.

| | old | new: mean, worst | requests: old; new, at most |
|---|---|---|---|
| the client's five best servers are dead | 0 | 0 | 5; 5 |
| they are frozen, or drip | 0.7 (from 10 s) | 1.0 | 7; 5 |
| all lose power at cutoff, for 30 s | 0 | 0.4, 0.9 | 57 and 582; 64 |
| a partition loses every request for 30 s | 6.2 and 15.5 | 1.1, 3.7 | 9; 34 |
| the verdict is ten minutes late | 0 | under 0.1 | 192; 266 |

We had expected the old code to stall after a power cut, and at these timings it did not. The new one is slower in three rows, which buys the
bound on requests. Its worst case in a partition is 12 s, if all six requests are made just before the end and are never sent again.

## Real processes

No run on separate machines was possible. These are single runs of `meshlab` on one machine with a load of 90 to 200 from other work,
with generated outcomes, no delay on the network, and `GOMAXPROCS=2`. Small rosters understate the searches.

| 31 auditors, 250 clients, 44 jobs and 68 other requests a second | before | after |
|---|---|---|
| verdict wait: the first epoch; the fifth | 0.82; 1.14 s | 0.72; 0.77 s |
| 10 auditors killed at cutoff; frozen | 1.34; 1.10 s | 0.91; 0.70 s |
| from the end of an 8 s kill of all | 1.78 s | 1.84 s |
| slowest 1% of lookups of a row | 685 ms | 338 ms |
| the crowd's processor time | 45 s | 29 s |

| 16 auditors, 1,000 clients, 175 jobs and 275 other requests a second; both at once | before | after |
|---|---|---|
| with 1.0 and 0.7 of a core: verdict wait | never | 2.8 to 5.0 s |
| requests that failed | 89% | 8 jobs of 4,857 |
| with 0.75 and 0.6 of a core, at a load above 200: verdict wait | never | 3.9 s, 38 s, then never |
| requests that failed | 91% | 22%, all reads and jobs |

So a crowd that is given too little processor time still falls behind. A job also waited up to 10 s for a frozen auditor to take its record,
which was [fixed later](limits.md#a-frozen-auditor-and-a-jobs-record).
