# What makes an auditor late

> Clients get only the processor time that auditing can spare. A stall that looked like a clock jump.

A read counts only if the process was [never late](link.md) around it. So whatever can make an auditor late can leave passes unverified.
The history checker found two such things.

## A stranger's flood

`history/scenarios/flood.yaml` floods both ports of two auditors in four, whose tolerance is 150 ms. A trace of 6 s showed 69 collections, marking for over
half of the time, and the goroutines of steps and pings waiting up to 124 ms at a time. Most of the work was proofs. The brake helped only around cutoff.

Go has no priorities. A fixed rate would be wrong on most machines, and requests differ widely in cost. So `crowd.Governor` measures what matters:
one goroutine sleeps for an eighth of the tolerance, and then goes through the run queue. If that takes twice as long, the rate of requests is halved, to no less
than 500 a second. Otherwise it grows by 2%, until it is lifted. Addresses take turns. Lateness at under 500 requests a second is not the clients' doing, and changes nothing.

Each figure is one run, with the flood on the same cores. There are 32 passes in the flooded epochs.

| | cores | passes unverified | reads voided |
|---|---|---|---|
| before | 4 | 9; 23; 8 (traced) | |
| **requests take turns** | 4 | 0; 0; 0 | 0; 0; 0 |
| before | 2 | 27 | 900 |
| requests take turns | 2 | 3 | 103 |
| reads from sockets take turns too | 2 | 9; 1 | 213; 79 |
| requests take turns, with time stretched twofold | 2 | 0 | 0 |

We expected the rest on two cores to be the reading of headers and bodies. Slowing that gained nothing, so it was left out. We did not trace the rest. The flood's own
process then takes over a quarter of those cores, and accepting its 1,500 connections a second is not slowed, since the kernel's queue does not let addresses take turns.

Members that flood their peers were already rested. In `peer-flood.yaml` only the three flooders lost reads.

## A stall that looked like a clock jump

On twelve machines, `machines.yaml` twice left an epoch unverified when three clocks of nine jumped. We suspected that those auditors stopped answering pings, or sent the others a storm of work. Neither is so.

- In both records the first link broke about half a second *before* any clock jumped.
- At that moment the recorders on auditor 8's machine and on one that was about to jump ran 40 to 110 ms late. They are other processes. In the first record it happened again at the next jump, 24 s later.
- Auditors 3 and 4 lost nothing, and the next epoch, with the same six alone, was verified.
- Each jump had been staged by one command on all ten machines, which had one core each. Starting it took that core for a while, also where it then did nothing.

With 30 ms added each way, a round had about 100 ms to spare. On one machine the two faults can be staged apart, with the same nine seats and timing:

| fault | reads lost by the other six | `reachable-are-judged` |
|---|---|---|
| three clocks jump 30 days | none | no pass unverified |
| three auditors are killed | none | holds |
| the same, and one of the six is stopped for 0.3 s, unknown to the checker | part of two slots each | broken, as on twelve machines |

The checker calls a machine sound unless its pulses stop for 1 s, so it missed a second fault that the link rightly saw. The auditor's warning
did not say whether it or its peers had been late, and now does.

**The staging was not the whole cause.** We then had each jump made by a job that was already waiting on its own machine, and ran twice. Every rule held at `f21be9e`. At `94a23d9` the same rule broke in the same epoch, in
14 of 330. Auditor 7 alone lost two slots, because too few pings were answered in time. Its recorder was at most 42 ms late then. It lost rounds in epochs 10 and 20 too, with no clock wrong. The jump comes 0.4 s after a cutoff,
so the close on one core, or that machine's tunnel, may be what used up the 100 ms. We do not know, and the checker does not time the network. **The finding stands,** and was [looked into again](../bugs/auditors/one-late-round.md). No standing was wrong, and the pay was held.

**Is a second of reads too much for a stall of 0.3 s?** We looked for a narrower rule, and kept this one.

| option | why not |
|---|---|
| keep the reads that had passed before the stall | Their silent neighbours must go, so it flatters a provider that drops requests. |
| forgive one late round | A stall cannot be told from a cut. After a cut of 0.3 s TCP resends at 0.6 s, which leaves a good provider little or none of a test mesh's time to answer. |
| let make-ups, or a fifth of the epoch, count as attendance | It doubles the outage that a verified pass can hide. |
| stop the time to answer while the link is down | Sound, but every path's deadlines would have to move, and the grace has no room for it. [Built later, and not sound](../bugs/auditors/one-late-round.md) for slow providers. |

With the defaults, a stall must exceed 1 s, and costs about 9 s of an hour. With epochs of a minute that is over a tenth, so the auditor does not count towards that epoch's verified passes.
