# One debt for each provider ends an overload

> An overload on the datagram path never ended. One debt for each provider bounds all repeated work.

## Problem

On [1,000 machines](../runs/thousand-machines.md), a provider machine that fell behind stayed behind, and its good providers failed. One machine shows it in two minutes.
In `experiments/overload/pause.yaml`, four auditors make 16,000 challenges a second of one process of providers, which is about 60% of its core. It is stopped for 2 s,
and then stayed at 99% to the end.

There were four loops, and any one can keep a machine down:

| loop | what it adds |
|---|---|
| A silent datagram is resent, and then a connection stands in. A daemon that had missed two reads escaped the cap on those. | up to 10 times the plan |
| A daemon that is one resend behind serves every resend. | 2 to 5 times |
| A read that was excused, or lost by an auditor full of connections, is made up. | up to 3 times |
| Samples fail too, so the providers become suspect. They get only connections for as long as they fail. | 5 times |

We found the second with the model below, and the fourth by reading the code.

## Design

**One bound.** An auditor keeps a *debt* for each provider, counted in datagram exchanges, with a connection as 5. Each run pays off 1.25 a slot. A planned read adds 1, and then
whatever it wastes:

- its resends and its connection, if nothing answered;
- its connection, if a datagram answered first;
- each proof that came twice.

A read is given at its start as much as fits under 12 a run: first the connection, then up to five resends. With no room it is one datagram, and one resend if the last read passed at once. So over `n` slots the work that a run wastes or plans is at most
`1.25 n + 17`, besides samples, follow-ups and that one resend, which is wasted once an epoch at most. The 5 above 12 are for reads that overlap. A machine that its plan keeps under 80% busy is therefore offered less than it can do.

Two things are free, because no bound could allow for bad paths otherwise: resends that were lost on the way to a read that passed, and a connection that was answered. Those are useful
work. They could still hold a machine that serves connections before datagrams, so each epoch begins with datagrams only, from all auditors at once.

**Nothing is excused.** Whatever a read meets counts, so a provider that runs up its debt only loses the help. That removed the excuses, the cap that providers could fill for each other, and the make-ups
that excuses caused. Make-ups and contests are declined, before asking, for a slot after a read met silence.

**The connection comes late,** after six eighths of the time to answer. It came after three. It still has five eighths, as far as the slot can wait. Late in a slot it cannot: where UDP is cut off and
connections take 1.3, 2 or 3 s, that ends 2, 14 or 30% of the runs, and about 35% would cost a standing. A daemon that needs the extra time is then known to be slow, and gets an early connection with no extra.

**The daemon drops repeats.** It empties its socket into a backlog before it serves, and ignores a request that is already there or has waited 4 s.

**An outage raises no suspicion.** Reports are ignored for a slot in which over a fifth of the provider's runs failed. A run fails once an epoch, so liars can fake that in one slot of ten.

## The model

`route/site_test.go` runs the real router in virtual time against one machine of 130 providers, with a service time and queues of finite room. No run ever ends there, so failures shed no load.
These are failed reads of 3,900, at 65% busy, with queues of 0.7 s served in order. The debt's limit was 16.

| the connection comes after | stall of 1 s | 2 s | 3 s | 4 s |
|---|---|---|---|---|
| 4 eighths | 0 | 394 | 384 | 397 |
| 5 | 0 | 0 | 294 | 293 |
| **6** | 0 | 0 | 0 | 343 |
| 6, with resends after 1, 3 and 5 eighths only | 0 | 0 | 320 | 345 |
| never | 0 | 0 | 0 | 11 |
| 6, with a queue of 5 s and a daemon that serves repeats | 641 | 681 | 696 | 697 |
| the same, and the daemon drops them; limit 12 | 0 | 0 | 2 | 544 |

The debt alone ends an overload, but its first 12 are enough to fail the epoch. The late connection and the backlog are what keep a short stall from becoming one.
Never standing in is best of all here, and fails a provider whose UDP is cut off.

`TestAnOverloadEnds` stalls a machine that is 75% busy for 4 and 20 s, under six ways of queueing. Every read passes again within a few slots.

## Real processes

`experiments/overload/race.sh` ran both builds at the same time on three cores each, and they swapped cores between pairs. The machine was shared with other work.

| stall | build | providers' core afterwards | second epoch: plan made, % | good providers failed: first epoch; second |
|---|---|---|---|---|
| 2 s, three pairs | before | 99% to the end | 31, 47, 59 | 29, 115, 3; 3,177, 3,083, 1,196 |
| | **now** | about 60% within 5 s | **100** in all | **none** |
| 8 s, one pair | before | 99% to the end | 43 | 241; 3,536 |
| | **now** | about 60% within 5 s | **100** | 8,197; **none** |

The first pair had the auditor's changes alone. Later speed work made the providers cheaper, so the final build was run once more at 50% busy, and once with 26,000 providers at 60%. Both recovered as fast, with none failed. A stall of 8 s is an outage of 13% of the epoch, which the rules are meant to fail. Before, most of it was excused or went unasked.

## Three times the plan

The laboratory logged 3.1 to 3.7 times a provider's plan in `faults.yaml` and `attacks.yaml`. A trace of both ends showed that the auditors together began at most 2.8. The rest was:

- a daemon whose refusal by datagram was not believed, which was asked again over a connection every time. It now gets no more datagrams in that epoch;
- resends that were served again, which the backlog drops;
- clients' downloads, up to a fifth of a slot's count. The laboratory now leaves them out, and counts the datagrams of faultless providers, which it had missed.

In one run each, the peaks went from 3.6 to 2.7 in `faults.yaml`, and from 3.6 to 2.7 in the first two epochs of `attacks.yaml`. Its third epoch was too much for six cores with either build, and logged 4.6: a starved
machine counts requests when it gets to them.

On a bad day with five auditors, separate machines still logged 3.4 and 3.8, which is 17 and 19 requests where 15 are allowed. We traced such a day on loopback. The auditors began at most 15 for a provider in a slot,
and at most 15 arrived, yet the laboratory logged 16. Rechecks bunch at a slot's start, and it noticed the last slot's end late. It now counts by each request's time. One provider of 48 at the limit still logged 16,
probably from a read that began in one slot and arrived in the next. Delay makes more of those. So the bound holds for reads as they begin, and a count at the provider can pass it by the reads in flight.

## What failed

Four earlier attempts are patches in `experiments/overload/`, against `53cf0bb`. Each bounded one loop.

| change | runs that recovered | good providers failed in the others, of 20,000 |
|---|---|---|
| none | 2 of 6 | 586 to 4,957 |
| `ration-all-resends`: one for every two reads, 8 in a burst | 2 of 6 | 66 to 1,929 |
| `ration-later-resends`: the same, but a read's first is free | 1 of 6 | 163 to 7,875 |
| `cap-rests`: at most 64 providers a slot are left to connections | 1 of 7 | 0 to 1,561 |
| the last two together, on faster machines | 5 of 7 | 308, 385 |

- **One cap for the whole auditor** was the plan. At full scale one machine is 0.2% of an auditor's reads, so such a cap would never bind. Reads past it must also be excused or failed, and providers can fill it for each other.
- **A bound for each address** would react within milliseconds in the laboratory. It would measure our test hosts, not volunteers, and a provider can point its name at another's address.
- **Not asking a provider that is in debt** needs no excuse. But it can choose to be in debt, and with two reads a run it is never more than disputed.
- **Giving the late connection only the two eighths that were left** failed up to 83% of the reads of a provider that takes 1.3 s and loses UDP, for three epochs. Our test had used 1 s.
- **Lifting suspicion once 45% of the runs had failed** let liars shelter a cheat: they supply 33% with reports that scoring then ignores. A review found both of these.
- **Charging every resend** failed 7 of 5,200 reads at 5% loss, and 59 under short bursts of loss. So only a second proof shows that a resend was wasted.
- **Declining make-ups sooner, or for two or three slots,** did not let a machine that is 65% busy take twice its plan. Each auditor hears of a small provider once a slot, and the load only swung.

## What is left

- A provider needs room for its make-ups and contests. Without it some reads fail, though the overload ends.
- A stall of 3 to 4 s still costs a busy machine two to four slots, and its providers that epoch.
- A daemon that has never been heard has no debt, since connections may be its only path. Its first cookie ends that.
- A provider that does become suspect and cannot serve its plan over connections keeps failing.
