# Where the time of a close goes

## The question

Where do 300 auditors spend the seconds between a cutoff and its certificate, under rules 7, and how far is that from the hardware's limit?

One machine cannot say, since 300 auditors on 32 cores wait for cores. The [last run on separate machines](bulletins-on-real-machines.md) predates rules 7 and [the changes that it led to](tracing-the-close.md),
gave an auditor about 40% of a core, and did not measure what auditors waited for.

The smallest cluster that answers it puts three auditors on four cores, which takes 400. Providers need 160, since 80 overflowed before, and clients 40.

## The run

    meshlab run scenarios/full-day.yaml --trace ...    # on every machine; see docs/meshlab.md

This is full scale: 300 auditors, 40,000 providers, 12 million items, 2,000 clients and 21,000 jobs an epoch, tripled from epoch 3. It ran once, at `5a3ccbe5` with the tracing added, on 150 virtual machines of four cores.
They stood at five sites, each 200 ms from the others. Epochs took five minutes. A twelfth of the challenges were real, which is the load of an hourly epoch, and the other outcomes were generated.
Traffic passed through tunnels that use the machines' own cores, and the hosts withheld a varying share of those. No promise broke, and no good provider failed.

**The limit** is calculated. A message takes 0.1 s one way. A calm close needs four in a row: seals, two votes and signatures. A fifth takes the certificate to a client, so the limit is 0.5 s.
When offers differ, a proposal adds one more. The verdict can then not be computed ahead, which takes 0.3 s of an idle core, and two votes hide 0.2 s of that. So the limit is 0.7 s.

Times are seconds after cutoff, for honest auditors. The five uses add up to the mean auditor's time in that phase, until 90% had ended it. [The manual](../../docs/internals/meshlab.md#where-a-close-spends-its-time) says how they are measured.

| day | phase ends when an auditor has | half | 90% | last | computing | sending | no core | disk | waiting | for |
|---|---|---|---|---|---|---|---|---|---|---|
| calm | sealed | 0.12 | 0.14 | 0.23 | 0.01 | 0.01 | 0.01 | 0.00 | 0.09 | peers' clocks to pass cutoff for certain |
| | offered | 0.27 | 0.32 | 0.80 | 0.03 | 0.01 | 0.04 | 0.00 | 0.07 | seals |
| | decided | 0.56 | 0.62 | 1.14 | 0.06 | 0.02 | 0.10 | 0.00 | 0.10 | votes |
| | signed the root | 0.56 | 0.62 | 1.73 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | |
| | the certificate | 0.72 | 0.81 | 1.78 | 0.03 | 0.01 | 0.06 | 0.01 | 0.06 | signatures |
| | **clients: half, 99%; limit 0.5** | **1.01** | | **1.26** | | | | | | |
| 99 frozen at cutoff | sealed | 0.13 | 0.18 | 0.33 | 0.02 | 0.01 | 0.04 | 0.00 | 0.06 | peers' clocks to pass cutoff for certain |
| | offered | 0.38 | 0.47 | 0.74 | 0.05 | 0.02 | 0.09 | 0.00 | 0.08 | seals |
| | decided | 1.56 | 1.66 | 1.96 | 0.40 | 0.13 | 0.36 | 0.01 | 0.27 | the slowest vote |
| | signed the root | 1.56 | 1.71 | 2.20 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | |
| | the certificate | 2.51 | 2.74 | 3.20 | 0.08 | 0.07 | 0.21 | 0.02 | 0.56 | the slowest signature |
| | **clients: half, 99%; limit 0.7** | **2.86** | | **3.64** | | | | | | |
| bad, first epoch | sealed | 0.15 | 0.28 | 1.61 | 0.06 | 0.01 | 0.06 | 0.01 | 0.02 | |
| | offered | 0.83 | 0.92 | 7.65 | 0.24 | 0.05 | 0.24 | 0.01 | 0.12 | seals, and batches that it lacks |
| | decided | 1.86 | 2.07 | 7.92 | 0.40 | 0.18 | 0.34 | 0.00 | 0.08 | votes |
| | signed the root | 4.31 | 6.27 | 16.48 | **1.53** | 0.30 | 0.60 | 0.01 | 0.15 | |
| | the certificate | 6.45 | 6.74 | 27.05 | 0.49 | 0.13 | 0.47 | 0.02 | 0.82 | slower scorers |
| | **clients: half, 99%; limit 0.7** | **6.88** | | **7.22** | | | | | | |
| bad, second epoch | sealed | 0.16 | 0.36 | 0.89 | 0.07 | 0.02 | 0.07 | 0.01 | 0.03 | |
| | offered | 1.36 | 1.65 | 3.47 | 0.39 | 0.09 | 0.44 | 0.02 | 0.23 | seals, and batches that it lacks |
| | decided, in a second round | 3.95 | 4.07 | 6.55 | **1.31** | 0.32 | 0.75 | 0.01 | 0.15 | votes |
| | signed the root | 5.45 | 8.78 | 17.83 | **1.06** | 0.19 | 0.45 | 0.01 | 0.12 | |
| | the certificate | 8.04 | 8.81 | 17.84 | 0.37 | 0.16 | 0.52 | 0.02 | 1.22 | slower scorers |
| | **clients: half, 99%; limit 0.7** | **8.33** | | **8.73** | | | | | | |

The last column is read from the protocol, and not measured. The rows for 99 frozen leave those out. They were back after 20 s, and had the verdict within 7 s more.
Before the cutoff an auditor mostly waits for its schedule: the median one used 10 to 13% of a core when calm, and 20 to 29% on the bad day. Its line carried 2 and 5 to 7 Mbit/s.

| single requests over the whole run, at the slowest of ten client processes | median, s | slowest 1%, s | failed |
|---|---|---|---|
| a proved row or item | 0.22 | 0.86 | 0 of 603,636 |
| a read | 0.85 | 3.70 | 22 of 60,159 |
| a new client's read | 3.36 | 7.93 | 13 of 24,078 |
| a job | 1.54 | 4.18 | 0 of 212,099 |

**The last were last because their machines were slower.** During a close the hosts withheld 5 to 15% of the median machine's time. The six last auditors of the calm close were on machines that lost 53 to 60%.
On the bad day, the twelve last were on ones that lost 40 to 70%. The certificate needs two-thirds of all auditors, so it waits for that tail only when liars or crashes leave few to spare.

## What to speed up

A calm close takes 2.5 times the limit. **A bad one takes ten to twelve times the limit, and auditors are busy or without a core for four-fifths of it.** So each needs less to do.
These are the profiles of twelve auditors, from 2 s before to 5 s after both bad cutoffs:

| work | share of processor time |
|---|---|
| garbage collection, some of which also counts below | 21% |
| the protocol: seals, late and forked batches, votes | 17% |
| scoring, without the next row | 16% |
| **reading every batch again, for what disputed providers served** | **14%** |
| writing to peers and reading from them | 14% |
| the next epoch's challenges | 9% |

The second reading is new in rules 7. It ran for all 40,000 providers, twice if an auditor was cut off, although only 59 and 99 rows were disputed.

## The second question

What does [counting in the draft](../decisions/answers-in-the-draft.md) gain on the clock, now that the scorer also knows inspections and stripes? And what would collecting less garbage gain, and cost in memory?
It took a cluster of the same shape, and the same scenario, at `106be53b`. Ten of its machines ran their auditors with `GOGC=100`. No promise broke, and no good provider failed.

| day | phase ends when an auditor has | half | 90% | last | computing | sending | no core | disk | waiting |
|---|---|---|---|---|---|---|---|---|---|
| calm | sealed | 0.12 | 0.13 | 0.15 | 0.01 | 0.00 | 0.01 | 0.00 | 0.10 |
| | offered | 0.26 | 0.28 | 0.29 | 0.03 | 0.01 | 0.03 | 0.00 | 0.08 |
| | decided, and signed the root | 0.54 | 0.55 | 0.56 | 0.06 | 0.02 | 0.06 | 0.00 | 0.14 |
| | the certificate | 0.69 | 0.70 | 0.73 | 0.02 | 0.01 | 0.03 | 0.00 | 0.08 |
| | **clients: half, 99%; limit 0.5** | **0.97** | | **1.16** | | | | | |
| 99 frozen at cutoff | sealed | 0.12 | 0.13 | 0.16 | 0.02 | 0.01 | 0.02 | 0.00 | 0.07 |
| | offered | 0.26 | 0.28 | 0.31 | 0.03 | 0.01 | 0.03 | 0.00 | 0.07 |
| | decided, and signed the root | 0.58 | 0.59 | 0.63 | 0.06 | 0.02 | 0.08 | 0.00 | 0.15 |
| | the certificate | 0.77 | 0.78 | 0.80 | 0.03 | 0.02 | 0.04 | 0.00 | 0.11 |
| | **clients: half, 99%; limit 0.5** | **0.98** | | **2.21** | | | | | |
| bad, first epoch | sealed | 0.12 | 0.14 | 0.20 | 0.03 | 0.01 | 0.03 | 0.00 | 0.05 |
| | offered | 0.61 | 0.69 | 0.98 | 0.17 | 0.04 | 0.15 | 0.01 | 0.13 |
| | decided | 1.40 | 1.46 | 1.57 | 0.28 | 0.21 | 0.23 | 0.00 | 0.05 |
| | signed the root | 2.22 | 2.67 | 3.21 | 0.45 | 0.20 | 0.14 | 0.00 | 0.04 |
| | the certificate | 2.86 | 2.90 | 3.22 | 0.25 | 0.04 | 0.11 | 0.01 | 0.21 |
| | **clients: half, 99%; limit 0.7** | **3.12** | | **3.30** | | | | | |
| bad, second epoch | sealed | 0.25 | 0.28 | 0.35 | 0.07 | 0.02 | 0.05 | 0.01 | 0.09 |
| | offered | 1.25 | 1.36 | 1.96 | 0.28 | 0.07 | 0.25 | 0.02 | 0.38 |
| | decided, in a second round | 3.10 | 3.18 | 3.27 | 0.82 | 0.36 | 0.46 | 0.01 | 0.18 |
| | signed the root | 3.47 | 4.09 | 4.72 | 0.19 | 0.07 | 0.08 | 0.00 | 0.03 |
| | the certificate | 4.28 | 4.33 | 4.72 | 0.19 | 0.06 | 0.17 | 0.01 | 0.37 |
| | **clients: half, 99%; limit 0.7** | **4.54** | | **4.66** | | | | | |

A proved row or item took 0.20 s at the median and 0.83 s at 99%, a read 0.81 and 1.92 s, a new client's read 3.05 and 4.41 s, and a job 1.42 and 2.77 s. Of 84,084 reads, 36 failed, about as before. We did not trace those.

**The two runs do not show what the change gained alone.** This time the hosts withheld under 4% of the median machine's time, and the long tail went with that. The epoch with 99 frozen, which the change does not touch, got faster too.
What does compare is the profiles: scoring fell from 30% of the processor time to 19%, and drafting now takes 5%. The last auditors of a bad close had computed and waited for a core somewhat longer than the mean; we found no single cause.

| bad day, medians of the two epochs, in this one run | 270 auditors as shipped | 30 with `GOGC=100` |
|---|---|---|
| scoring took, s | 1.40, 1.76 | 1.17, 1.21 |
| signed the root, s | 2.24, 3.51 | 1.97, 3.15 |
| memory, MB | 283, 312 | 412, 468 |

That is 0.3 s for half as much memory again, so the collector stays as it is.

## What stands in the way

A calm close is 2.3 times the limit, and a bad one 4.7 to 6.7 times.

- **Calm.** Auditors wait 0.12 s for the clocks, and each of the four steps takes 0.13 to 0.15 s for 0.1 s of network. Clients then need 0.3 to 0.5 s, since they fetch the certificate first and a row after it.
- **Round 0 failed in the second bad epoch of both runs,** which costs about 1.5 s. We have not traced why. It is the next thing to try.
- **Scoring starts after the offers, and shares its one thread.** It needs about 0.6 s of processor time, and takes 1.4 to 1.8 s beside liars' floods of 120 MB an epoch, late batches and the next epoch's challenges. No other part is over a fifth of the profile.
- **A new client's read takes 3 s,** against a target of 0.8. Readers notice that more than any close.
