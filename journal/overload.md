# An overload that does not end

**This fault is open.** Four attempts are below, and none is shipped. It needs the datagram path, which hourly epochs do not use.

## Problem

On [1,000 machines](thousand-machines.md), a provider machine that fell behind stayed behind, and its good providers failed. We blamed resends:
a silent daemon gets five requests for each read, and they are outside the cap on its load.

One machine shows the fault in two minutes. In `experiments/overload/pause.yaml`, four auditors make 16,000 challenges a second of one process
of providers, which is pinned to a core and 40 to 75% busy. It is stopped for 2 s. Then it either catches up within 20 s, or stays at 99% to the end.

## Attempts

Each run had an eight-core AMD EPYC virtual machine to itself. The patches are in `experiments/overload/`, and apply to `53cf0bb`.

| change | runs that recovered | in the others' second epoch: plan made, % | good providers failed, of 20,000 |
|---|---|---|---|
| none | 2 of 6 | 41 to 48 | 586 to 4,957 |
| `ration-all-resends`: one for every two reads, 8 in a burst | 2 of 6 | 42 to 70 | 66 to 1,929 |
| `ration-later-resends`: the same, but a read's first is free | 1 of 6 | 38 to 60 | 163 to 7,875 |
| `cap-rests`: at most 64 providers a slot are left to connections | 1 of 7 | 0 to 24 | 0 to 1,561 |
| the last two together | 5 of 7 | 31, 41 | 308, 385 |

The first three rows ran on the same six machines. The last two ran on others too, and the last drew the faster ones: its median load before the stop was 55%, against 64%.
Recovery depends on that load, so **5 of 7 is a lead and no result**. It should be raced in pairs next.

Rationing every resend also fails good providers. A reviewer lost datagrams for 50 ms under 20 reads, at a provider that is slow over connections. Twelve had no
answer, where all had passed before.

## What we got wrong

- **Resends are not the main cost.** Cutting them from four to a half cured nothing. In a stuck run the auditors are full too, at 250 to 500 µs for each
  challenge made, against 30. That points to connections. A daemon that has missed two reads has no credit, and then nothing caps its connections.
- **Rests are not the loop either.** Without them each read costs its datagrams and then a connection, and less of the plan is made.
- The first scenario had twice the providers. Its core was full before the stop, so it measured no recovery.
- A scenario with 5 to 20% of packets lost ran at twice the intended rate. Its auditors fell behind with every build, so it compared nothing.

What is missing is one bound on all the connections that stand in for datagrams. A read past it would have to count as not asked, and a
provider must not be able to hide behind that.
