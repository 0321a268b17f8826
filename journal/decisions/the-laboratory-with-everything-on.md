# The laboratory with everything on

**Problem.** The laboratory's providers neither followed verdicts nor stated losses, and its catalog had only whole copies. That hid two faults that need many daemons:
idle connections cut off the archive's changes, and statements filled auditors' memory. A run at full scale costs hundreds of cores, so it must also be short.

## Daemons

| option | |
|---|---|
| 40,000 daemons with two-minute epochs | 30 times the real rate: 12 million connections in one slot of 12 s |
| 13,333 that look once an epoch | keeps the busiest six minutes of an hour up all the time, for ten times the cores of the next |
| **1,333 with the epoch's own slots** | the real mean and peak of 11 and 111 connections a second at each auditor. The peak lasts 12 s, not 6 minutes. |
| 1,333 processes of `auditmesh provider serve` | their stores would need 115 GB of shards each |

The daemons are `provider.Follow`, `duty.Follower` and `Server.CheckCopies`, each with its own client. `duty` was part of the command until the laboratory needed it.
A real daemon waits a twelfth of a slot after a cutoff. Scaled, that is 1 s, and the daemons would arrive during a slow close, which no real one does. So the laboratory skips their looks for the real 30 s.

A statement counts for one epoch, so all 1,200 stating daemons must tell all auditors in each. Left to themselves they did so twice, the first time just after their looks: 1.1 million connections in 18 s.
We calculated that 16 four-core hosts would carry that beside the challenges, and were wrong. In the first run at full scale their listen queues overflowed from the first such burst on, and trials kept some overloaded. A host's network took as much of it as its processes.
Daemons now have hosts of their own, and send one round of notices an epoch, each at its own time. That run had epochs of two minutes, whose second slot began 2 s after the cutoff, with 42,000 generated outcomes and a batch. They now last 150 s, with 1,667 daemons.

An auditor shares its places and its time by address. With all callers on a few hosts, it evicts the laboratory's daemons and never the archive. So its listener gives each connection an address of its own.

## Stripes

A synthetic item is a shared filler and a short tail, so its ID takes a few compressions. A shard is the same with 256 MB of filler. Its 341 numbers of rows and 48 lengths of tail give as many sizes as real shards have, so finding a shard's stripe costs the same.
The shards are no code words. Making them so would need real items inside, and hashing 2 PB.

A benchmark builds such a catalog in one draft, with 9 GB. Here the layouts come in eight more changes, each for one range of IDs, and the collector runs at 20%.
At first the stripes' own records were dealt over those changes too. Each change then wrote nearly all of them again, and one wrote the whole catalog: 157 s and 9.5 GB of disk. With them in the first change, it takes 137 s, 5.5 GB of disk and 2.2 GB of memory (single runs on a busy machine).

## Clients

A client process [ran out of descriptors](../bugs/tests/laboratory-clients-shared-too-much.md), and its queue was counted as the product's time.

| option | |
|---|---|
| cores enough for a queue of 0.15 s | 200, for 10,000 clients at 3 ms each |
| time a few clients on a quiet host | 400 give four samples for the slowest 1%, and still queue for 0.3 s |
| share one check of the signature in a process | needs a hook in the product, and saves half |
| note the time when Go reads the answer | that goroutine waits in the same queue |
| **ask the kernel when the last bytes came** | costs one system call. The report has both times, and the headline stays the later one. |

## The archive's service

It cannot join this mesh: simulated providers take no inspections or uploads, and its rebuilds would find no code words. `TestServiceAmongDaemons` gives it a mesh of its own.

One run, on eight cores of a busy machine, had 400 real daemons, four auditors, 40 stripes of 32-of-80 and epochs of 30 s. After 100 daemons were killed, the 37 short stripes were rebuilt in 4.2 epochs, with a patience of 3.
The service took 0.14 cores and 58 MB, and the daemons 3.8 cores. None of 8,757 inspections failed, no living daemon was failed, and every file came back. A read of 32 MB took 0.24 s at the median and 12.7 s at worst.
