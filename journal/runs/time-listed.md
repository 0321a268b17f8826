# Measuring time listed at the hourly rate

## Problem

Short epochs challenge a provider more often, so they find a fault sooner than a real mesh would. With hourly epochs, clients have no verdict for an hour, and cannot read.

## Getting a verdict

| option | result |
|---|---|
| Wait for the first verdict | An hour for each run. Not tried. |
| Start late in epoch 1 | Providers are unproven, and auditors add up to two make-ups to each challenge. Read from the code. |
| Step auditing's clock through epoch 1, and generate its outcomes | The jumps break the link, which voids generated outcomes too: 173 observations of 270,900, and all 30 providers unverified. |
| **The same, and write each batch's results afresh** | All 270,900 count. Epoch 2 begins with no make-ups or contests. |

Agreement, clients and providers keep the true clock. The skipped batches list no tickets, so auditors' trust in such a run means nothing.

## The measure

Few reads touch any one provider, so first tries cannot give a 99th percentile for each. Each read logs its verdict and bulletin instead, which say whom its client would have avoided.
The last real first try is reported beside that, as a check. We first timed each read by its first byte. A read that waited for a dead holder then looked late: 16 s against 8 s. Such a read is now timed by its beginning.

## First results

These are `listed.yaml` made smaller, once each, on four cores of a busy machine, with an early version of the trials. Times are the median and the worst.

| | 31 auditors, 800 providers | 100 auditors, 400 providers, short of cores |
|---|---|---|
| dead | 10.6; 15.2 s | 15.8; 20.6 s |
| hung disk | 11.3; 15.8 s | 14.5; 18.5 s |
| serves only liars | 10.0; 15.5 s | 16.5; 20.1 s |
| 30% die together | 10.1; 21.6 s | 27.3; 33.2 s |
| those are back | 5.1; 15.8 s | 7.3; 14.8 s |
| drops 20% | 62; 70 s | 84; 92 s |
| drops 10% | 111 s; one of 8 not in 270 s | 151; 169 s |
| perfect providers suspended | 0 | 0 |
| trial reads in the worst 30 s; in the last | 436%; 9% of the plan | 1,478%; 21% |

The bursts begin with the false alarms, which spend three epochs of saved ration at once. Rations have a floor, which weighs more with so few providers.

## Listening sockets

`minute-rate.yaml` with 20,000 providers, one epoch, once each:

| farms; sockets in each | farms paused | overflows | good providers failed |
|---|---|---|---|
| 1; 1, as before | no | 0 | 0 |
| 4; 21 | no | 0 | 0 |
| 1; 1 | 2 s | 341,933 | 8 |
| 1; 32 | 2 s | 0 | 825 |
| **4; 21** | 2 s | 0 | 0, and 5,670 unverified |

More sockets alone made it worse. Probably the farm then takes more connections than it has descriptors for, and closes the oldest; we did not confirm that.
So the scenario also has one farm for each 5,000 providers. It was not run at its full size.

A socket's own count of drops is no count of overflows. It showed 46,824 while the kernel counted none, so a farm reports the lesser of the two.

## The first full-size runs

[The earlier figures](second-and-third-version-runs.md) have three runs of `listed.yaml`. Three earlier runs came before the last changes to the queues of trials and to the end of a series.
They took 21.7 to 24.0 s at 99% for a dead provider, and 79 to 86 s at the median for one that drops 20%, with trial reads at 142 to 146% of the plan.
Single reads still tried a dead provider first up to 73 s after it died. That fits the one client in 729 that hears only liars, but we did not confirm it.
