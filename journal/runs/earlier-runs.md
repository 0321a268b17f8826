# Figures of earlier commits

This was the performance page of the first release, `55149a8`. It is kept as the record of those runs. [performance.md](../../docs/reference/performance.md) has the current figures.

**At full scale, with every challenge real, the mesh sustained epochs of 6.5 minutes, and clients had each verdict 1.2 s after
cutoff.** The target of 5 minutes was missed. Machines are AMD EPYC virtual machines throughout.

Full scale is 300 auditors, 40,000 providers, 12 million items, 2,000 clients and 21,000 jobs an epoch, with 60 colluders.
Clients begin their requests and jobs after the first verdict. The *verdict wait* runs from cutoff until 99% of clients have
verified the root and a row. From the last challenge it is 8 s more. The laboratory's clients name their row beforehand, so its
proof comes with the verdict; any other question takes one more round trip.

## Separate machines

    meshlab run scenarios/full.yaml ...    # on every machine; see meshlab.md

Three sites were 80, 130 and 200 ms apart. Each auditor ran on one thread. 26 had a one-core machine each, and the rest
shared four-core machines: 282 cores on 90 machines in all, or 222 on 75 for `full-faults.yaml`. Traffic passed through tunnels
that use the machines' own cores, and processors differ by up to a factor of 2. Each table is from single runs.
The [history checker](../../docs/internals/history-checker.md) recorded them.

### Real challenges

Each challenge had its own connection, to providers on about 175 cores.

| epoch length, commit | 6.5 minutes, `a435037` | 5 minutes, `371db50` | target |
|---|---|---|---|
| epochs | 2 | 1, then stopped | |
| observations an epoch | 142 million | 137 million | 120 million |
| planned challenges made | 99.9% in both | **98.4%** | 99% in 5 minutes: missed |
| good providers failed | 0 | **1,976** | 0 |
| verdict wait | 1.15 and 1.20 s | 1.37 s | 2 s: met |
| an auditor's processor time in an epoch: median; most | 71 and 78 s; 120 s | 74 s; 115 s | |
| challenges for each of those seconds: median; least | 6,100 and 6,700; 3,900 | | 5,000: missed by 10 to 13 of 300 |
| an auditor's memory | 108 MB | 104 MB | 200 MB: met |
| most received from peers; from providers; sent to clients | 4.7 MB; 1.5 GB; 8.7 MB | 5.0 MB from peers | 25 MB from peers: met |
| an outsider recomputes, one core, download included | 1.2 and 1.9 s | 1.3 s | 3 s: met |

In the longer run none of 235,000 client requests failed. Their medians and slowest 1% were 82 and 330 ms for a proof, 270 ms
and 2.3 s for `get`, and 610 ms and 1.1 s for a job.

At 5 minutes the laboratory was the limit. Three of the 46 provider machines stopped answering in time, and every good provider
that failed was on one of them. The grader counts that against promise 6. The one-core auditor machines were also saturated, and
shed challenges. The median auditor's own process needed a quarter of a core; the tunnel takes more than that. In an auditor's
profile 75% is the challenge, 45% is system calls and 7% is verifying. For the longer run, `epoch` in `full.yaml` was changed.

With 30 auditors at the rate of a 5-minute epoch (`full-rate.yaml`, `2c8a10a`), 99.1 and 99.2% were made, no good provider
failed, and the waits were 0.64 and 0.55 s. With half the provider cores, [that run had failed](../decisions/provider-farms.md).

### Faults and attacks

Epochs of 60 s, with about 142 million **generated** observations and real jobs. No promise broke in any of these runs.

| verdict wait, s | `17e87da`, 300 machines | `full-faults.yaml`, `af9faf9` | `full-attacks.yaml`, `d8c555d` | target |
|---|---|---|---|---|
| healthy | 3.0 to 6.7 | 0.81, 0.96, 0.86 | 0.89 | 2: met |
| 99 killed at cutoff | 5.7 | 1.23 | | 4: met |
| 99 frozen at cutoff | 3.5 | 1.17 | | 4: met |
| 99 fork, withhold and flood | 28.1 | **21.5** | 5.0 | 10: see below |
| 99 stall, seal phantoms and report late | 19.9 | 5.4 | 3.1 | 10: met |
| from the end of a 30 s partition over a cutoff | | 6.1 | | 10: met |
| from the restart, after a real power cut of every auditor at cutoff | | 7.9 | | 10: met |
| most received from peers in an epoch, MB: healthy; otherwise | 10.8; 150 | 4.3; 46.5 | 2.5; 29.1 | 25; 75: met |
| an auditor's memory, MB | 332 | 195 | 155 | 200: met |
| client requests that failed | 7% of reads and jobs | 0.3% | none | |

The 21.5 s came when a third of the roster was returning from a pause as the forks began, so that nearly every seal differed.
[Agreement changed for that case](../decisions/unlike-seals.md) before the last column, but `full-attacks.yaml` has no pause.
**So the worst case has not been repeated on separate machines.** With 211 processes on one machine it fell from 13 to 26 s to 7.1 s,
and with 300 auditors in [virtual time](#the-wait-under-attack-in-virtual-time) it takes 5.6 to 7.6 s.
Liars that reach every limit at once could also take an auditor [past 200 MB](../../docs/internals/exchange.md).

## The wait under attack, in virtual time

**The target of 10 s holds for most epochs, and not for all.** These runs of `2ee266d` use the real protocol code, with `f` liars and round trips of up
to 200 ms. Links have no limit on bandwidth. `simcheck test` is `go test` with stand-in signatures.

### Liars that craft their votes

    go run ./internal/lab/sim/simcheck test ./internal/agree -run xxx -bench Delay -benchtime 2000x -auditors 31

This is the agreement alone, from the offers to the last honest decision. Sealing and certifying add about 2 s under attack, and more if auditors
are slow, so the table counts the epochs over 8 s. Offers always differ, and a fetch takes three round trips. The liars hear everything at once, and never help.

| the liars | 31 auditors, 2,000 runs: median; 99%; worst, s | over 8 s | 100, 400 runs: worst, s | over 8 s | 300, 60 runs: worst, s | over 8 s |
|---|---|---|---|---|---|---|
| are silent | 1.3; 1.3; 1.3 | 0 | | | | |
| propose junk | 1.3; 9.8; 18 | 2.6% | 9.3 | 1.2% | | |
| make a lead that takes 5 s to fetch | 1.3; 12.3; 20 | 3.0% | 11.8 | 3.0% | 9.2 | 1 run |
| give such a value to half the honest | 1.3; 14.6; 25 | **6.8%** | 14.6 | **6.8%** | 11.3 | 3 runs |
| give each auditor such a value of its own | 1.3; 4.3; 6.8 | 0 | 4.3 | 0 | 4.3 | 0 |
| send one auditor ahead of the rest | 1.1; 8.9; 16 | 1.4% | 8.9 | 0.8% | 8.9 | 1 run |
| have one auditor lock unnoticed | 3.4; 9.8; 18 | 2.0% | 11.1 | 3.5% | | |
| are silent, and each auditor fetches up to 2 s slower | 3.2; 4.7; 4.7 | 0 | | | | |
| propose junk to those auditors | 5.0; 17; 34 | **13.6%** | | | | |

A liar wins one round in three, so the worst grows with the number of runs. The [journal](../decisions/failed-rounds.md) explains the attacks.

### The whole protocol

    go run ./internal/lab/sim/simcheck test ./internal/lab/sim -run xxx -bench Wait -benchtime 200x -auditors 31

From cutoff until every honest auditor has the verdict, against each of the [simulation's liars](../../docs/concepts/guarantees.md) and a mix of them.
Processor time is free here, but for up to 0.3 s of scoring. With 31 auditors and 200 runs of each, the medians were 0.3 to 1.6 s and the worst was 3.7 s.
With 100 and 10 runs of each, they were 0.6 to 1.6 s and 2.6 s.

    go test ./internal/agree/replica -run xxx -bench Close/thawed -benchtime 1x -timeout 0 -auditors 300 -epoch 60s -lottery test

This is the attack that took 21.5 s. As 99 honest auditors return from a pause, 99 liars fork, withhold and flood. One honest auditor then hears
everything a second late. Each auditor has one core, and is charged its real processor time. The wait was 5.6 s. If the liars also withhold their
votes it was 6.4 s, and 7.6 s with `-lottery a`. These are lower bounds: on the real machines, the slowest offer alone took 12 s, against 4 s here.

## Full scale on one machine

    make build && bench/close.sh scenarios/full-close.yaml out

Three epochs of 60 s with generated outcomes, on an idle machine of 32 threads, so each auditor gets a tenth of one. Three runs
of each commit, in turn. The [baseline](baseline.md) never passed this scenario, and took 8 to 29 s over its first epoch.

| | `90e404c` | `1ec2b05` | target |
|---|---|---|---|
| the scenario passes | all three times | all three times | |
| verdict wait, epoch 1 | 2.67, 2.00, 2.18 s | 2.11, 1.99, 2.08 s | |
| verdict wait, the worst epoch | 3.35, 2.86, 2.74 s | 2.40, 2.29, 2.57 s | 2 s: missed |
| the busiest auditor's processor time in an epoch | 3.4 to 5.9 s | 3.6 to 5.2 s | |
| most received from peers, in the worst epoch | 24.2, 25.1, 19.9 MB | 23.4, 19.9, 31.0 MB | 25 MB: missed once each |
| an auditor's memory | 129, 135, 132 MB | 130, 131, 136 MB | 200 MB: met |

The host withheld more time from two of the older commit's runs, so the shorter wait may not be the code's doing. The first two epochs
took under 7 MB from peers.

Auditors take 91% of the machine's time, and about a third of theirs is checking each batch's signature and seed; see
[one-machine.md](one-machine.md). With under about 16 threads, 300 auditors do not keep up.

## One core

Unless a table says otherwise, the figures in this section and those for proofs are from three runs of `98236ec` and `ad62347` in turn,
on a 32-thread machine. They ran side by side on separate cores. The host withheld more time from the older commit's runs, and some
of those did not fit.

    bench/close.sh scenarios/dead-and-slow.yaml out

Four auditors make real challenges over loopback, at the rate of `full.yaml`, for two epochs of 90 s. Of 40,000 providers, a
tenth are silent and a tenth take 4.5 s of the 5 allowed. The counts include the few in a hundred that met silence.

| | `98236ec`, one run | `90e404c`, three runs on three cores | target |
|---|---|---|---|
| planned challenges made; slow or healthy providers failed | 100%; 0 | 100%; 0 | 99%; 0: met |
| challenges for each second of the busiest auditor's processor, all its work included | 4,150 and 4,500 | 6,410 to 9,120 | 5,000: met |

    go test ./internal/score -run xxx -bench Compute -cpu 1 -benchtime 5x

| computing a verdict from 170 million generated results, ms | `98236ec` | `ad62347` | target |
|---|---|---|---|
| 1% of providers dead, 5% flaky | 157, 116, 116 | 93, 92, 91 | 300: met |
| the same after a change that releases 3% of items | 137, 142, 152 | 113, 113, 110 | met |
| a fifth dead | 391, 330, 371 | 132, 140, 149 | met |
| a fifth dead, after that change | 412, 401, 411 | 194, 179, 177 | met |
| 99 slanderers | 378, 317, 401 | 186, 191, 190 | met |
| a fifth dead and 99 slanderers | 490, 494, 426 | 222, 242, 235 | met |

It is missed if liars send random results: 443 to 807 ms, by the machine's load (`-bench LongBatches`). With a fifth dead and no
receipts it takes 194 to 374 ms, and 242 to 254 ms if liars list 4 million runs. See [scoring-speed.md](../decisions/scoring-speed.md).
On separate machines, sharing a thread with the auditor's other work, the median computation took 0.3 to 0.9 s by the clock.
It usually ends before cutoff.

## Commands

    make bench                                         # small inputs
    go test -tags e2e ./bench -v -timeout 1h -large    # these figures

Inputs come from a new seed each time, and answers are checked. Apart from the table of proofs, these are two runs at `bfcf5a1`.
Commands and servers shared three threads of a machine whose other 29 ran other work, at a load of 20 to 100. That slows the processor
too: the same work took up to 1.8 times as much of it in the second run. CPU is the command's own. Memory leaves out mapped files.

| archive and providers, on a mesh of 4 auditors and 6 providers | time | CPU | MB | target |
|---|---|---|---|---|
| `archive init`, 40,000 providers | 1.7, 1.4 s | 1.7, 1.6 s | 70 | |
| `archive inventory`, 36 million unsorted rows | 62, 75 s | 65, 79 s | 143 | 2 minutes, 2 GB: met |
| `archive import`, 50,000 cached files of about 770 MB | 0.6, 1.0 s | 1.5, 2.4 s | 23 | |
| `archive import`, a million tiny files | 12, 16 s | 26, 36 s | 25 | |
| `archive place --dry-run`, that million | 12, 14 s | 10, 13 s | 236 | |
| `archive place`, 150,000 copies | 56, 72 s | 26, 30 s | 70 | |
| `repair`, a dead provider's 26,244 and 25,247 copies | 10, 14 s | 4.7, 5.7 s | 61 | |
| `provider prune`, those copies | 7.4, 8.9 s | 3.2, 4.1 s | 11 | |
| `provider serve`, until it answers | 19, 21 ms | | | |
| `get`, a file of median 3 KB: median; worst of 300 | 12, 21; 24, 38 ms | 12, 20 ms | | |
| `job run`: median; worst of 100 | 15, 26; 33, 60 ms | 13, 23 ms | | |
| a provider's challenges, small items: slowest 1%; its CPU for each | 5.3, 6.7 ms | 91, 129 µs | | |
| `provider hash`, one item of 10 GB from disk | 28, 33 s | 30, 35 s | 8 | |
| challenges of that item from disk, likewise | 8.0, 9.9 ms | 293, 388 µs | | |
| `get` of that item from disk | 18, 24 s | 13, 17 s | 4 | |

[Measured once, earlier](../decisions/millions-of-files.md): for 12 million files that were already hashed, `import` took 47 MB and a dry run of `place`
374 MB. Placing 3,000 copies 50 ms away took 6.6 s.

| thousands of proofs a CPU second, at full scale | `98236ec` | `ad62347` | slowest 1%, ms | most bytes | 20,000 and 10 ms |
|---|---|---|---|---|---|
| a hot row | 29.0, 30.8 | 35.4, 31.4, 34.7 | 1.4 | 656 | met |
| cold rows | 22.4, 23.8 | 29.8, 28.8, 29.8 | 1.6 | 671 | met |
| a hot item | 21.3, 31.9 | 31.1, 33.8, 35.4 | 1.5 | 2,534 | met |
| cold items | 11.8, 13.3 | 14.8, 18.7, 16.8 | 2.9 | 2,808 | rate missed |
| cold items, 30,000 copies in doubt | 9.5, 9.5 | 14.0, 17.0, 16.6 | 3.2 | 3,685 | rate missed |

Of the 62 µs that a cold item takes (`BENCH_PROFILE=FOLDER`), 18 are system calls and 7 hashing. Another 24 build the proof, mostly
[waiting for memory](../decisions/serving-proofs.md). A certificate has 125 bytes.

These rates depend on the machine's other work. Three later runs at `ba354e4`, which builds proofs in the same way, met the target:
32.4, 26.1 and 20.9 for cold items, and 27.4, 28.8 and 22.3 with copies in doubt. A hot item then gave 48 to 67. Of the two runs at `bfcf5a1`,
one met it with 23.7 and 20.5, and one missed it with 18.2 and 15.1.

| readers of that mesh, with generated outcomes; commands on one core, where CPU about equals time | time | target |
|---|---|---|
| `verdict`, from the genesis | 49, 43 ms | |
| `show item`: median; worst of 50 | 27, 27; 29, 36 ms | |
| the first item from a static mirror 50 ms away, in 16 or 17 requests | 663, 672 ms | |
| later ones, in 5 or 6 | 256, 257 ms | |
| `export`, downloading a table of 9.3 MB: CSV; Parquet | 302, 498; 127, 173 ms | |
| `rewards`, 3 epochs | 268, 444 ms | |
| `explain PROVIDER`, median | 0.48, 0.54 s | |
| `explain PROVIDER ITEM`, catalog on disk, for each epoch back to the copy's last check: any; the largest provider | 0.54, 0.54; 0.65 to 1.02 s | |
| `verify`, catalog on disk: median; worst of 5 | 1.3, 1.3; 1.6, 1.7 s | 3 s: met |
| `verify`, downloading the catalog, in 192 MB | 17, 23 s | |
| an auditor until it has the verdict: restart; only the catalog; empty disk | 0.13, 0.20; 1.2, 1.2; 18, 23 s | 10 s apart from the catalog: met |

## Rivals and growth

The designs that lost are in [experiments](../../experiments/README.md), with their commands. Each entry has its method and
all its runs.

| comparison | result | target |
|---|---|---|
| [agreement against CometBFT](../decisions/cometbft.md), 300 auditors on one machine, equal offers, `ad62347` | 0.23 of its time, 0.26 of its processor time; 0.30 and 0.36 with a third dead | a quarter: met for time only |
| the same when offers differ | 0.51 and 0.55; in an earlier race, slower than CometBFT at 31 and 100 auditors | missed |
| [batches against single signed records](../decisions/batches-or-gossip.md), 6 auditors, 1.2 million observations a slot | 0.006 against 22 s of processor; records did not survive twice that | |
| [all-to-all votes against collectors](../decisions/votes.md), virtual time, 300 and 1,000 auditors | 0.40 and 0.62 s, against 0.72 and 0.98 s | |
| [growth](growth.md), virtual time, at 30, 100, 300 and 1,000 auditors | the certificate after 0.54, 0.57, 0.65 and 0.97 s; 0.5, 1.0, 2.1 and 6.3 s of processor | linear: met |
| the same, under attack | mass forks are quadratic: 2.5 MB at 300, and an estimated 22 MB at 1,000. Liars' full batches also outgrow the roster. | linear: missed |
| ten times the observations, a fifth of providers dead | 6.3 MB of batches and 0.62 s of scoring, against 2.3 MB and 0.17 s | linear: met |
