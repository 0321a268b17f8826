# Time listed and verdict wait with 300 auditors on real machines

## The question

How long does a dead provider stay listed, and how long do clients wait for a verdict, when 300 auditors each have a core and are 200 ms apart?

One machine cannot answer it. With 32 cores it carries 100 auditor processes and 4,000 providers, and 300 processes on it wait 30 s for a verdict because they wait for cores.
The simulations of 300 auditors charge guessed amounts for the processor, and have no sockets, disks or clients. They give 14 s listed at the median, and a verdict 1.75 s after cutoff on a bad day.

## The smallest cluster that answers it

| part | cores | why |
|---|---|---|
| 300 auditors, four to a machine | 302 | a core each is the question |
| providers, at the hourly rate | 80 | 33,000 challenges a second need 17. When 12,000 providers die, auditors add up to 150,000 trial reads a second. |
| providers, with 5-minute epochs | 260 | 400,000 challenges a second, at 4,000 for two cores |
| 2,000 clients and an outsider | 32 | |

A rehearsal with 16 auditors and the whole catalog comes first.

The first runs left the question open for the redesigned trials, and their providers' machines were too small. The third cluster gave providers 160 cores.

Its logs left one question. The tunnels took so much of each machine that the median auditor had about 40% of a core during the close, so that run did not give each auditor a core.
What is the wait when it has one, on the code to be released? The smallest cluster for that puts three auditors on four cores: 400 cores, and 224 for providers and clients as before.

## The runs

Five sites were 200 ms apart. Each row is one run.

| run | commit | what it was | result |
|---|---|---|---|
| 1 | `b3c6fe69` | `full-listed.yaml`, providers on 80 cores | Dead: 16.5 s, and 24.5 s at 99%. **351 sound providers were suspended,** all on one machine whose listen queues overflowed. |
| 2 | `eb0a68e7` | 5-minute epochs with every challenge real, providers on 300 cores | **The machines were 95% busy.** Auditors had the verdict after 4.6 s on the calm day, 10.2 s with 99 cut off, and 12.4 s on the bad day. We stopped after four epochs. |
| 3 | `049fffaa` | 100 s epochs, 3% of providers really challenged, on 60 cores | Clients waited 1.4 s on the calm day, and **5.7 and 6.2 s** on the bad one. **10 sound providers failed and 7 were suspended.** The ten were on two saturated machines. |
| 4 | `848a364f` | `full-listed.yaml` with seed 2, providers on 160 cores | Dead: 18.4 s, and 26.7 s at 99%. No rule broke. |
| 5 | `f510e3ff` | `full-day.yaml` with seed 2, on the same machines | Clients waited 1.1 s on the calm day, 6.4 s with 99 cut off, and **7.7 and 8.8 s** on the bad day. No good provider failed. |

## What we got wrong

**The laboratory had silenced 114 auditors.** In run 2, two auditors of a machine missed every probe while the other two missed 2%. We first took that for overload, and then for a stuck throttle.
It was the laboratory. Providers recognize some auditors by a port of their own, and the dialer that adds that offset added it to probes of peers too. So the 99 liars and 15 honest auditors never had a link.
Run 1 therefore had 186 working honest auditors, and no provider provoked a false alarm in it. The report now has a column for voided challenges.

**The sizes came from a build that challenged by datagram.** With a connection for each challenge, the tunnels took about as much of an auditor's machine as two of its four auditors.
In the rehearsal a provider cost 117 µs a read, and in run 2 about 290. A quarter of the farms overflowed, although a third of the auditors were making hardly any reads.
By calculation, real challenges at 5 minutes need about 1,100 such cores. We did not run that, so **5-minute epochs are not shown to hold.**

The wait at hourly epochs does not need that load. With `real_percent`, a scenario really challenges a twelfth of the providers and generates the other outcomes.
Batches, tables and attacks keep their full size, and auditors read about as much as in an hourly epoch. Times listed mean nothing in such a run.

**Run 2 cannot be judged.** The outsider's log was too large to fetch with the others, and we gave the machines back before we noticed. The checker then reports batches as missing, since it has no input sets.

**The checker reported two broken rules in run 5.** One took every scripted provider for dead, since generated outcomes leave no log of what was served. That rule now leaves such runs out.
The other found 21 sound providers suspended, first 28 s after the last cutoff. The seven that it names were all on a machine that was lost about then, with its logs.

## What the runs showed in the product

| finding | change | gain |
|---|---|---|
| A new client's first byte took 12 round trips. It must hear 100 auditors, and asked one, then two, then four. A running client paid the same once a slot. | After the first 200 ms it asks all that it must hear. | Median 2.46 s in run 1, and 1.33 s in run 4. With 31 auditors in virtual time, the search takes 0.65 s instead of 1.25. |
| We first had it ask them all at once. | Dropped: a server that had lied was asked again, and an error lost its cause. | |
| On the bad day, 2.1 to 2.9 s passed between the decision and the certificate. | [Other work yields to the close](../decisions/yielding-to-the-close.md). | None seen: it was 2.6 to 3.2 s in run 5, which is not the same scenario. The pause in reads was removed. |
| A fifth of an auditor's processor time went on its table of peers' opinions. | [Cheaper scans](bulletin-table-cost.md). | 20% of the profile in run 1, and 16% in run 4. |

A client with no state still needs 2.7 to 3.4 s once the genesis is over two epochs old, since it then waits to hear every auditor.

## The close is still slow on a bad day

Run 5, in seconds after cutoff, at the median auditor, and in brackets at the 90th percentile:

| epoch | sealed | scored | scoring took | decided | signed | final |
|---|---|---|---|---|---|---|
| 3, with 99 cut off | 0.2 | 1.8 | 0.5 | 3.5 | 3.5 | 4.3 |
| 4, bad | 0.2 | 3.3 (5.6) | 2.0 (3.2) | 3.7 | 3.8 (5.6) | 6.3 |
| 5, bad | 0.2 | 5.1 (7.0) | 2.2 (3.7) | 3.9 | 5.1 (7.0) | 7.1 |

The simulation gives 1.4 s, so it misses the two largest parts. The decision takes 3.5 s even when auditors have only crashed. We guessed at a round that times out. [The trace](tracing-the-close.md) found one lagging machine there.
The certificate then needs nearly every honest auditor's signature, and so waits for the slowest to score. Scoring that takes 0.6 s alone took 2 s there.
An honest auditor received up to 166 and 232 MB from its peers in those epochs, and the tunnels carried that on the same cores.

## The roofline, and what is left

A dead provider is first read after about 1 s, and that read and its repeat are late after 2 s more. A sample confirms the alarm, and the others then read within 6 s, each waiting 5 s. Agreement and the client's next look add 2 to 3 s.
That makes about 16 s when liars cover for it. Shortening it needs a shorter time to answer, or more load on a home's line.

An auditor's core has no single large part. In run 4, reads were 20% of the profile, bulletins 18%, peers' sockets 22% and Go's scheduler 13%.
770 of 800 providers that are silent on a tenth of their copies stayed suspended as flaky, at 6.5 connections a second each. That is most of the lasting trial reads.

## A sixth run, whose logs were lost

We ran `full-day.yaml` at `82fbdf2f` with three auditors on four cores, 624 cores in all. The machines were released for idleness before we had fetched the logs, so **that run has no result.**
The wait with a core for each auditor is still unknown. Fetch logs after each epoch, and not only at the end.
