# Checking the promises from outside

> Separate code checks the promises from outside.

## Problem

The simulation and `meshlab` judge the product with the product's own decoders and events. A mistake shared by both would pass.

## Choices

**A separate module, written from the documents.** It verifies certificates with CIRCL and signatures with the standard
library. Its decoders read real heads, receipts, tables and input sets at the first attempt, so `docs/protocol.md` was exact
for all that they cover. So it was when batches stopped listing ended runs: both readers followed from the text, and passed the vectors at once. Its own count and standing of each provider matched every row of every run.

**Measure partitions, rather than trust the plan.** Machines send each other datagrams, and the checker asks whether a quorum
could have passed any word around. So it needs to know nothing about whatever cuts the network or the power.

**Namespaces, not proxies, on one machine.** A proxy on the peer port cannot tell who dials, since all dial from one address
and TLS hides the certificate. A network namespace for each machine gives silent and one-way loss, and lets the same recorder
run on real machines. A small disk in memory can really fill. Proxies were not built.

**Record on each auditor's own machine.** One central observer would be blind to the far side of a split.

**Keep abstracts of a large mesh.** The record of 9 epochs of 300 auditors had to travel in 30 MB, and one epoch's receipts
alone are a calculated 39 MB. Sizes were measured with 40,000 providers, and 30 auditors making the runs of 300 on an overloaded host.

| kept of an epoch's table and input set | size |
|---|---|
| the files, once | 9.3 MB for the table alone |
| the rows, and every batch's results without evidence or signatures | 5.4 to 8.6 MB: overloaded auditors skip runs at random, which does not compress |
| **the rows, each provider's reading, and the results of two seats in 32** | 0.8 to 1.4 MB |

The price is that the recorder's verification cannot be repeated. Heads stay whole, so `one-root` can.

**Read promise 6 from the reports too.** With generated outcomes, providers have nothing to confess. But a provider that all
but `f` auditors found perfect may be perfect, so it must pass. That needs no knowledge of who lies.

## What it found

**Six wrong clocks of ten silenced their auditors for good.** On 12 machines, six clocks jumped 30 days ahead for about 16 s. The six
agreed with each other, so they went on auditing, and a batch dated in the future then blocked all their later ones. They
still voted, so every verdict came on time, from four auditors' reports. `auditors-rejoin` broke. It was a regression: `98236ec`
recovers. `meshlab` could stage it, but its grade found nothing, and nor did `history lab` until `auditing-goes-on` read the scenario's acts.

**In the same jump, the four right clocks stopped too.** They differed from most peers, so one epoch was certified with no batch at
all. That fault was older. An earlier run had the same jump, and no rule for it. See [recovery-and-clocks.md](recovery-and-clocks.md) for the repair.

**A stranger's flood is bounded, but costs much memory.** With 3,700 connections held and 4 GB poured in 23 s, an auditor of a
four-seat mesh went from 9 MB to between 115 and 197 MB, and did not climb further. Every verdict was served within 0.3 s.
Later commits reached 172 and 156 MB. It was then [cut to about 60 MB](strangers.md).

**An even split failed perfect providers in a small mesh.** Random faults hit it first, with 10 auditors on an overloaded host.
`flaky-split.yaml` then showed it cleanly: 4 auditors, 8 providers, four of them dropping 4%. All four perfect providers failed
in three epochs, and no auditor discarded a slot. The test for unusual silence counted providers, and when one falls silent in
a usual slot, five had to. Two repairs were built, and each passed that scenario once. One added a count of providers with
four silences in a row. The one that ships counts runs instead of providers, and is shorter; see [own-trouble.md](own-trouble.md).

**A one-way split still did.** With that repair, seed 1 of `long.yaml` failed six perfect providers. The side whose packets
were lost went on hearing its peers for a heartbeat, until TCP stalled, and took that as proof that its first silences were
real: 8 to 17 of 48 runs in one slot. Word from a quorum now vouches only for silences that began three quarters of the time
to answer before it. With hourly epochs the leak would have been about a second of one slot.

**The margin was too short for a short time to answer.** On 12 machines at `d8c555d`, a one-way split began 50 ms before the end of an
epoch's first slot. Eight auditors discarded that slot. Two, on the side whose packets were lost, kept it, and their first silences
were on exactly the four perfect providers that the verdict failed. Later slots were discarded or not asked, so nothing outweighed them.
The margin was 600 ms. A heartbeat of 400 ms and a TCP timeout of about 260 ms are probably what outlasted it; packets were not captured.
The same plan had passed at `f49e2c3`, with the same margin, so that pass was luck. At the default 5 s to answer, the margin leaves a calculated 1.25 s for TCP.

The rig adds no delay, so `one-way.yaml` halves the time to answer instead. All six of its splits then failed perfect providers. Two drafts with
24 providers on four cores overloaded them, and showed nothing. The [repair](roll-call.md#the-end-of-a-slot) at first needed a
longer grace than that scenario has: 33 broken cases of 104 became 28 of 96. With a grace of 2 s, 36 of 104 became none of 90. Roll calls replaced it.

The wider margin looked likely to flatter droppers, since a silence late in a slot now voids it. With the acts of `machines.yaml` on one machine,
the providers that drop 12% and 30% still failed in all 38 epochs.

**A damaged input set was served.** After a restart with one bit flipped in the latest head and in a batch's signature, the
auditor fetched the verdict again and kept the old input set. Its scrub checked only the root, which does not cover
signatures. It now checks them, and does so before it publishes a fetched verdict too.

**A damaged certificate was served.** On two overloaded cores, an auditor that restarted on a damaged disk served a head whose
signature was false, and a head whose table it had deleted. No hash covers a certificate, and the scrub did not verify it. It
now does, and withdraws a head with its table. In the same run that auditor was still fetching the catalog through the last
epoch, which broke `auditors-rejoin`. That was not repaired, and did not recur in a less overloaded run.

**A dropper passed, and every rule held.** Overloaded auditors voided silences and kept passes, so a provider that dropped 30%
passed on 2 failures in 105 challenges. `bad-providers-fail` reads the reports, and could not see it. `droppers-fail` compares
with the proxy instead. It breaks on that record, and on one of a 12% dropper in a one-way split, before that was repaired.
It misses smaller samples: in a later split a 12% dropper passed on 28 clean challenges, which chance gives once in 36. Slots
that meet silence in a split are discarded and clean ones are kept, which probably helped it.

**Discarded slots skewed a verdict.** In a split, a provider that had lost one copy of 60 was failed on a row of one challenge,
since bad data stood while passes were dropped. It did not answer every challenge, so no promise broke. A discarded slot now reports nothing.

**The mesh's own bursts can overload providers.** On a host with a load of 60 to 120, all 24 providers failed in three epochs of
seed 1. Make-up challenges and contests raised the reads from 550 a second on one machine to 2,900, and the proxies answered most
of those late. No rule broke, since a late answer is no answer, but providers need room for about five times their usual load.

## Rules against doing nothing

We listed the promises again and compared them with the rules. `good-providers-pass` does hold a repaired provider to account in a split, if
anyone reports on it: `repaired.yaml` broke it in 18 cases of 108 at `90e404c`. But it skips unverified standings, so a mesh that discarded
every slot would have satisfied it. That is the easiest wrong way to repair a split.

| gap | now |
|---|---|
| a provider could stay unverified for ever | `reachable-are-judged` |
| a healthy mesh could discard most slots | `challenges-are-made` |
| one epoch of a split has too few challenges for `droppers-fail` | `splits-flatter-nobody` pools them |
| nothing checked that scores have a memory, or that trust returns slowly | `scores-move-slowly` |
| one slow read excuses a provider for a whole epoch | Kept, since a request that waits to be accepted is not timed, and a tighter rule would raise false alarms under load. The report now counts these failures. |

None of the four has broken on a real run. Only doctored records show that they can.

## Breaking the roll call

No separate machines were to be had. We meant to build a second rig from network namespaces, believing that `local` only imitated loss.
It already is that rig: its router's kernel discards packets, and a probe confirmed that connections just time out. So the faults
that had been staged by hand on 12 machines went into `machines.yaml`. This kernel has no `netem`, so there is no delay. It can limit rates.

The table gives broken cases of `good-providers-pass`, or of the rule named. Each cell is one run, and an empty one was not run.
`c828aac` calls the roll after a slot, `3b3c047` and `c48bbcf` also while challenges are overdue, and `1ec2b05` has the [second reading's](roll-call.md#what-a-second-reading-found) repairs.

| scenario | `90e404c` | `c828aac` | `3b3c047` or `c48bbcf` | `1ec2b05` | `c2b4a8f` | `4c749d2` |
|---|---|---|---|---|---|---|
| `one-way` | **36** | 0 | | 0 | 0 | 0 |
| `offsets` | **68** | 0 | | | 0 | 0 |
| the same with 0.8 s to answer | 0 | | | | | |
| `repaired` | **18** | 0 | 0 | 0 | 0 | 0 |
| `flaky` | 0 | 0 | 0 | 0 | 0 | 0 |
| `blips` | **38** | **18** | 0 | 0 | 0 | 0 |
| `flap` | **64** | **36** | 0 | 0 | 0 | 0 |
| `sides` | **3** | 0 | 0 | | 0 | 0 |
| `slow-links` | **7** | 0 | | 0 | 0 | 0 |
| `thirty-one` | | | 0 | | 0 | 0 |
| 5 s to answer: three drafts, three more, then `real-timing` | | 0 | 0 | | 0 | 0 |
| `machines` | 0 | | | | **1** | 0 |
| `shut-out` | | | | | **6** | 0 |
| `limits/blip-then-split` | | | **44** | | **37** | **44** |
| `limits/drops-in-split`: `droppers-fail` | | | **3** | | **3** | **3** |

Without delay, the fault of the 12 machines needs half their time to answer to show. So the copy of `one-way.yaml` that a two-core
machine runs, at half speed, would probably have missed it. It guards against cruder faults there.

**A shut-out got past a split.** In the run of `machines.yaml` at `c2b4a8f`, other work shared seven of its ten cores. Providers
answered late, and epoch 13 failed all 24. The even split began in epoch 14. Silence from failed providers voids no slot, and is left out of it.
But in epoch 15, seven providers had one to four reports of a shut-out, and four reports failed two of them. One had answered every request
and had no accuser. Follow-ups of the earlier silences had met the split, and their slot stood. Six scenarios with 8 providers
did not reproduce it. `shut-out.yaml` has 24, and did so with no overload. Since `4c749d2` a shut-out found without a quorum is not reported.
That scenario is the evidence for the repair: the next run of `machines.yaml` had no overload, and so never reached the fault.

**The burst after a split fails providers that refused nothing.** With seed 2 of `long.yaml` at `aac7638`, a split ended mid-epoch. Make-up
challenges and contests took the last slot, of 0.5 s, from about 1,000 reads a second to 6,800. A third came late, and 7 providers failed. Two epochs
later 15 did. Four other runs on busy cores had such failures. One was a first draft of `thirty-one.yaml` with 0.8 s to
answer, in which half of the cases were lost. No rule broke in any, which is why the report now has a column for them.

A router that *refuses* packets was tried and dropped. Both of its runs held, but the kernel limits such replies: of eight
connections in a row, two were refused and six timed out.

## Runs

| setting | result |
|---|---|
| 12 machines, 38 epochs of 8 s, before the repair: 7 power cuts (5 of all auditors), an even split over 5 cutoffs, a one-way split, clock jumps on 3 and then 6, full, empty, old and damaged disks, starvation | 3,422 receipts included, and 11,559 client commands in order. 20 rules held. `good-providers-pass` broke in 16 of 562 cases, in epochs when a providers' machine was overloaded or a one-way split followed that. The backlog was final 4.7 s after the last missed cutoff, 3 s of which the split lasted. |
| the same plan at `f49e2c3`, with four cores for each providers' machine | 2,789 receipts included, 10,245 client commands in order, and 671 of 671 good providers passed. The clock faults above broke `auditing-goes-on` and `auditors-rejoin`. `clients-get-past` broke once, on a command that the signal ending the run had interrupted; the rule now excuses exactly that. The backlog was final 4.9 s after the last missed cutoff. |
| the same plan at `d8c555d` | 3,437 receipts included, and 10,805 client commands in order. The clock faults were gone. `good-providers-pass` broke in 4 of 702 cases, in the one-way split. The backlog was final 5.0 s after the last missed cutoff. |
| eleven runs on one machine, at `759323f` and again at `d8c555d` | every rule with cases held |
| 25 runs on one machine at `c2b4a8f` | `machines.yaml` and the two in `limits/` broke as above; every other rule with cases held |
| those and `shut-out.yaml` at `4c749d2` | only the two in `limits/` broke |
| `watch` on separate machines: 30 auditors once, and 300 three times | every rule with cases held. A power cut of all 300 at cutoff lost none of that epoch's 3,000 batches, and three slots of the next. |
| random faults, seeds 3 to 5, before the repair | every rule held |
| `meshlab`'s `faults`, `colluders` and `attacks` | every rule with cases held |
| `watch`, 30 auditors on four loopback addresses and 8 shared cores, twice | every rule with cases held in the first. In the second the host's load reached 650 and the last epoch had attacks; it lacked 7 auditors, which broke `auditors-rejoin`. |
| `watch`, 100 auditors making real challenges on 6 cores that the farm and other work shared | every provider failed in both epochs on about a fifth of the planned challenges, and the third epoch missed its 25 s. That broke `good-providers-pass` and `in-order`. The record cannot tell whether the farm was late or the starved auditors blamed it. |
| `attacks` on a host with a load of 130 on 32 cores | 364 good providers failed and epoch 3 never came. The farms were starved too and log no lateness, so this shows nothing. |

## Wrong guesses

- A head one signature short might have been refused for some other flaw in the forgery. With a full quorum the same forged heads
  were accepted, and `clients-right` broke, so the count is what stops them.
- Results seemed the small part of an input set, and so the part to keep. Under overload they were nearly all of it.
- Two cores seemed enough for twelve providers behind proxies, at about 1,000 reads a second. They stalled three times in
  five minutes, and once they lagged, follow-ups and contests raised the load severalfold.
- Auditors that run for 1% of the time, in stops too short to count as a pause, looked sure to blame providers. With two of
  four starved, none of 32 standings was wrong.
- The checker took two real cheats for honest, because it dated wrong jobs by a field that those log lines lack.
- A test that altered a recorded file passed at first: another machine's true copy had the same digest, and replaced it.
