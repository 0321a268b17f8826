# Figures of the second and third versions

These were on the performance page. "Now" and "the present build" mean the builds of those runs. [performance.md](../../docs/reference/performance.md) has the current figures.

## Time listed with 100 auditors, before trials began with a sample

    meshlab run scenarios/listed.yaml --out out

Three runs on an idle 32-core machine: 100 auditors as processes, up to 200 ms apart, of which 33 lie, and 4,000 simulated daemons at the hourly rate of challenges.
Times run until 99% of clients' reads, new clients' included, avoid the provider. Each run lasts five minutes, and each cell has the range of the three.

| | median, s | 99%, s | worst, s | target |
|---|---|---|---|---|
| dead | 12.0 | 22.5 to 27.1 | 28.6 | 20; 30 |
| hung disk | 11.7 to 12.1 | 23.0 to 23.9 | 23.9 | 60 |
| serves only liars | 11.9 to 12.3 | 22.9 to 24.1 | 27.9 | 60 |
| 1,200 die together | 12.2 to 12.3 | 18.5 to 19.2 | 24.9 | 60 |
| those are back | 5.2 to 6.0 | 11.5 to 12.2 | 16.3 | 90 |
| drops 20% | 86 to 94 | | 177 | 180 |
| drops 10% | 169 to 199 | | 5 to 10 of 40 took over 270 | 300 |

No sound provider was suspended. An auditor used 5% of a core and 0.5 Mbit/s before the faults, and up to **14%** and 1.8 Mbit/s during them, against targets of 10% and 5.
Trial reads came to **119 to 123%** of the plan in those five minutes. A read's first byte took 8 to 10 ms at 99% before the faults, and **12 to 13 ms** a minute after the 1,200 died.

## 50 machines, with the second version

    meshlab run scenarios/small-trial.yaml ...    # on every machine; see meshlab.md

One run, with every challenge real, against the full-scale catalog. Sixteen two-core machines ran an auditor each, and 32 the providers. Three sites were 80, 130 and 200 ms apart.
Traffic passed through tunnels that use the machines' own cores, and processors differ by up to a factor of 2. One item in 2,000 had 160 MB.
**Providers and the close have a nineteenth of their full-scale work here.** Five auditors attacked from epoch 12, which held up verdict 11 for 1.4 s.

| epochs of 60 s | calm: 1 to 10 | bad day: 12 to 21 | target |
|---|---|---|---|
| planned challenges made, least, % | 99.99 | 99.86 | 99 |
| good providers failed; bad ones passed | none | none | none |
| most failed of 8,000 that drop 1% | 2 | 5 | 80 |
| verdict wait, s | 0.43 to 0.52 | 0.62 to 1.92 | 1; 3 |
| an auditor's processor for a challenge, median, µs | **32 to 34** | **42 to 53** | 25 |
| follow-ups, rechecks, spot checks and sweeps, % of planned reads | 0.2 | 5.7 to 6.6 | 10 |
| most requests that reached a provider in a slot, times its plan | 2.0 | **3.1** | 3 |
| an honest auditor's memory, most, MB, before a leak was fixed | 120 | **207** | 150; 200 |

No rule of the [history checker](../../docs/internals/history-checker.md) broke. No look-up or job failed, and 1 of 6,054 reads did.

## 1,000 machines, with an earlier build

    meshlab run scenarios/full-trial.yaml ...

300 two-core machines ran auditors, 430 providers, and 269 one-core ones clients. These are two single runs, from before the [overload](../decisions/overload.md) was cured and the close made faster.
The [journal](thousand-machines.md) has all their figures. 1,000 auditors have not run as real processes.

![The verdict wait and the machines' load in each epoch](thousand-machines.svg)

| | 60 s, calm: epochs 1 to 5 | 120 s, bad day: two epochs |
|---|---|---|
| planned challenges made, % | 99.9, falling to **96.2** | **96.4, 98.4** |
| good providers failed | **9, rising to 1,154** | **4, 4** |
| verdict wait, s | **1.1 to 1.4** | **6.0, 7.7** |
| most received from peers, MB; targets 25 and 75 | 13 | 64 |

## 300 auditors on one machine

    meshlab run scenarios/many-auditors.yaml

One run on 32 cores, with every challenge real: 100 providers, epochs of two minutes, and from the second epoch 99 liars and the bad day. The machine was fully busy at times, and the attack had begun by the first cutoff.

| epoch | 1 | 2 | 3 |
|---|---|---|---|
| planned challenges made, % | 100 | **94.8** | **91.5** |
| good providers failed; bad ones passed | none | none | none |
| passes unverified | 0 | 0 | **90** |
| verdict wait, s | **22** | **31** | **30** |

None of 3,785 jobs, 1,245 reads or 12,379 look-ups failed, and no rule of the history checker broke.

## One challenge

Three runs each, on loopback; all but the first row on a shared machine. [challenge-cost.md](../decisions/challenge-cost.md) and [daemon-speed.md](../decisions/daemon-speed.md) have the rooflines and the rivals.

| | first release | now | target |
|---|---|---|---|
| an auditor's whole process at the rate of 60 s epochs, µs ([see below](#what-the-safety-checks-cost)) | 126 to 128 | **106 to 117** | 25 |
| the auditor's read from a daemon behind HTTPS, µs (`go test -tags e2e ./e2e -run EveryKindOfProvider -v -costs`) | | **780 to 834** | 100 |
| from nginx; from S3, µs | | 205 to 239; 257 to 294 | |
| the daemon, 160 MB items, cached, µs (`go test -tags e2e ./bench -run Daemon -large -v`) | 179 to 185 | **135** | 30 |
| its disk, cold | 2.95 reads, 79 KiB | 2 reads, 22 KiB; 3 and 30 for an item's first | 2, 24 KiB |
| its downloads from cache, MB/s | about 1,800 | about 1,200, since it verifies them; 1,540 to 2,120 if repeated | |

The present build, on a busy machine and so not comparable with the table above: `GOMAXPROCS=1 go test -tags e2e ./bench -v -run 'Pings|Probes|Reader'`, and `-run Daemon`.
[connection-cost.md](connection-cost.md) has the rooflines.

| | | target |
|---|---|---|
| a plain read; one over HTTPS, with a chain of certificates, µs | **128 to 130; 544 to 745** | 60; 300 |
| the daemon, cached, µs | **92 to 109** | 60 |
| pings with 300 auditors: core; MB an hour, each way | 1.9%; 91 | |
| probes: core | 0.9 to 1.1% | |

## The close

    taskset -c 1-3 go run ./internal/lab/standin -core 0 -day bad

This is of the second version. One real auditor on one core makes its full-scale challenges among 299 played peers. **Agreement always ends in its first round there, and there are no clients,** so this shows the processor's share of the wait.
Three epochs each, on a shared machine:

| | calm | bad day | liars at every limit | target |
|---|---|---|---|---|
| final after cutoff, s | 0.43 to 0.46 | 1.18 to 1.41 | | |
| computing the verdict, s | 0.22 to 0.28 | **0.42 to 0.66** | **0.55 to 1.0** | 0.5 |
| memory, MB | 109 to 117 | 178 to 196 | **184 to 255** | 150; 200 |

An outsider recomputes the bad day in 2.1 to 2.7 s on one core, against a target of 3 (`go test ./internal/score -run xxx -bench 'Day/^bad$' -cpu 1`).

    go run ./internal/lab/sim/simcheck test ./internal/agree -run xx -bench Delay -benchtime 2000x

| agreement under crafted attack, 31 auditors, virtual seconds | 99th percentile | worst | target |
|---|---|---|---|
| the slowest of the 15 attacks on the first release, which took 17.2 and 33.5 | 4.2 | 4.2 | 5; 10 |
| a value that takes 5.6 s to fetch, given to half | **5.8** | 5.8 | |
| a hidden quorum in each round, and honest auditors are overloaded | **6.8** | 8.5 | |
| the slowest of 42: hidden quorums, a head start, and one honest auditor hears everything a second late | **14.6** | **30.2** | |

Ten attacks miss the first target, and three the second. The [journal](../decisions/divided-rounds.md) argues that some must.

In single runs of `BenchmarkClose` in `internal/agree/replica`, 300 auditors in virtual time had the verdict after 0.64 s, and 0.65 s with 99 crashed.
On the bad day they have it after 1.8 s, with lines of 100 Mbit/s and no clients (`-bench 'Close/bad-day$' -benchtime 1x -auditors 300 -uneven`).
The [journal](../decisions/drafts-before-cutoff.md) has other attacks. `open-forks+abstain` still took **5.5 s** in one run. On a busy machine the present stand-in took **1.8 to 2.1 s and 302 to 323 MB** on the bad day.
With 31 real processes and generated outcomes, it came 1.7 s after a partition ended, and 3.5 s after all were killed and restarted.

## Commands

On loopback, with the mesh on the same three or four cores.

| | time | target |
|---|---|---|
| `restore` of 4,600 small files, nine runs (`go test -tags e2e ./bench -run TestRestore -v`) | 1.6 to 2.3 s | 3 s |
| `job batch`, 10,000 word counts on 4 providers and 7 auditors, one run | 34 s | |
| `get` of 400 MiB from three holders; from one. The first release's daemon takes 0.39 and 0.35 s. | 0.32 to 0.43 s; 0.41 to 0.49 s | |
| a daemon loses 10,000 of 40,000 copies: epochs until all are marked; intact copies moved | 1; none | 2; none |

## What the safety checks cost

The third version (`840c2e0`) against the second (`928f8b1`), on one idle 32-core machine, in three alternating runs of each: the median, and the range. The host was noisy, so only differences beyond the ranges count.
The tables above were measured on the second version, but for the auditor's whole process.

| | second version | third version |
|---|---|---|
| `import` of 4,600 small files, s (`go test -tags e2e ./bench -run TestRestore -v`) | 0.16 (0.14 to 0.17) | 0.23 (0.21 to 0.23) |
| the same again at once, s | 0.16 (0.15 to 0.16) | 0.29 (0.27 to 0.30) |
| `place` of their 13,800 copies, s | 3.1 (2.8 to 3.9) | 5.0 (4.7 to 5.1) |
| `restore` of them, nine runs, s | 1.1 (1.0 to 1.3) | 1.1 (1.0 to 1.2) |
| the daemon's proof of a cached chunk, µs (`go test ./internal/provider -run '^$' -bench CachedItem`) | 18.3 (17.6 to 19.4) | 21.3 (19.9 to 21.9) |
| a challenge on a new connection, both ends, µs | 462 (439 to 497) | 432 (426 to 483) |
| a repeated download, MB/s | 964 (933 to 1,234) | 1,022 (955 to 1,071) |
| the auditor's processor time for a challenge, µs (`go test ./internal/challenge/audit -run '^$' -bench Runner`) | 18.4 (18.4 to 20.7) | 18.8 (18.6 to 19.5) |
| computing a verdict, ms (`go test ./internal/score -run '^$' -bench 'Compute$/usual'`) | 141 (133 to 158) | 141 (135 to 149) |
| settling an epoch's job records that nobody vouches for, ms (`go test ./internal/challenge/docket -run '^$' -bench Settle`) | 358 (347 to 365) | 388 (364 to 403) |

The present build against the third version, by the same commands, in two alternating runs of each on a noisy host. A third pair is left out, since the host stalled: `place` took 20 s in it.

| | third version | now |
|---|---|---|
| `import` of 4,600 small files, s | 0.24, 0.25 | 0.21, 0.23 |
| `place` of their 13,800 copies, s | 6.2, 9.4 | 7.6, 7.6 |
| `restore` of them, six runs, s | 1.1 to 1.7 | 1.3 to 1.9 |
| computing a verdict, under rules 4 and 5, ms | 141, 145 | 174, 192 |

The first table's last row is from before jobs could be held. The syncs of job records and of `job batch` have not been timed.

`meshlab run scenarios/minute-rate.yaml` has four auditors, on one thread each, make 7,900 challenges a second. The second version took 20 to 23 µs for each, and 84 MB, in three runs.
Now the whole machine does 4.7 times the work, and **only one run of three held:** 106 to 117 µs, and 169 MB. In the others 11,525 and 76,224 rows of good providers failed, with all 40,000 providers in two processes.
With 16 such processes, in one run on another machine, none failed, but the auditors' threads were full: they made half of their challenges, and left nearly every pass unverified.
