# 10,000 Python jobs on real machines

## The question

Are 10,000 Python jobs of 3 s done in 10 minutes, and confirmed in 20, while some providers cheat? Does their client upload under 100 MB?

One machine cannot answer it. The two batches take about 42 core-hours, and need about 90 cores to meet those times. Only 200 such jobs had run, on eight daemons, and the figures for 10,000 were calculated from them.
Stripes and inspections had never run on separate machines either, so the inputs are in stripes and the service inspects throughout. Afterwards two machines lose power, and a sample of the inputs is read.

## Method

Twenty virtual machines on AMD EPYC processors, at round trips of about 2 ms, through tunnels that use their own cores: 14 of 8 cores with seven daemons each at `--jobs 2`, four of 3 cores for the auditors, one of 8 for the archive and one of 4 for the client.
They were held for 49 minutes, or 112 core-hours. The program was `9aa3f731`; from the second batch on, the client also had the change of `6f543db4`. The mesh was set up with the commands of the guide to a small mesh, with `--epoch 90s` and default parameters.

    auditmesh archive place --code 4-of-10 --stripe-size 128MB
    auditmesh repair --follow
    auditmesh job batch walk.py inputs/ --file reference --out plain.jsonl --parallel 160 -- 2150000 plain
    auditmesh job batch walk.py inputs/ --file reference --out confirmed.jsonl --parallel 100 --confirm 3 -- 2150000 confirmed

- The script is that of `TestPythonBatch`. With all cores busy, 2,000,000 steps took 2.8 s on average, and 1.7 to 3.7 s by the machine. A separate program computed every right output from the inputs' seeds.
- Sizes were spread evenly on a log scale, and came to 19.9 GB. Making, importing and placing them in 162 stripes took about two and a half minutes. A machine is one home, so the default codes could not be used.
- A cheat was a real daemon behind a front that changed one byte and signed again. Two lied in the plain batches, and two others in the confirmed one. Two colluders can never fill three places, so this says nothing of the odds.
- The default `--parallel` for 98 providers is 24, which would leave most of these cores idle. It was not run.

[Performance](../../docs/reference/performance.md#python-jobs) has the main figures.

## The first attempt was too slow

It did 2,081 jobs in 200 s, and 16 a second in its last minute, so it would have taken about 11 minutes. After two minutes the median machine was 47% busy. We stopped it.

A stripe holds neighbours in a folder, and a job goes to a holder of its stripe. So 160 jobs in the list's order met only a few stripes. The earlier runs had whole copies and eight daemons, and could not show that.

| order | providers among 160 results in a row, at the median | jobs a second |
|---|---|---|
| the list's | 47 | 16 |
| **one lane for each job at once** | 82 | 21 to 23 |
| shuffled | not run: in a large batch the client would fetch a stripe's proof for nearly every job | |

The first row had cold caches at its start, and the second had not. With stripes of 8 GiB, a folder of 20 GB still has only 240 holders to run its unconfirmed jobs.

## The plain batch

Auditors' samples convicted both cheats in verdict 8, which came 3 min 30 s into the batch. They had also lied 26 times in the first attempt, so that may have come early. The batch withdrew their 81 results, all wrong, and ran those jobs again.
A batch that had ended before that verdict would have kept them until `job check`. Every daemon got jobs.

## The confirmed batch missed both targets

**Time.** The client caught both cheats within 27 s, and ran 23 jobs itself. Their bars came in verdicts 14 and 15, four and five minutes later. Another 360 jobs got four or more results, as after a late or failed provider.

The providers used 128,600 core-seconds, which is 19 minutes of all 112 cores, so the estimate of 90 cores was too low. A run cost 4.2 core-seconds, and not 3.5.
The draw gives a slow machine as many jobs as a fast one, and must: the machines were 72% to 94% busy. The service also joined our short stripes meanwhile, and uploaded 23 GB for that.
At this rate 20 minutes would take about 135 such cores. We did not run it again with more.

**Upload.** The client's interface sent 119 MB in 614,000 packets, which leaves 87 MB at 52 bytes of headers each. In the plain batch that rule agreed with the process's own count within 1%.
A capture of a small rehearsal shows where a run's bytes go:

| request | bytes |
|---|---|
| the job and its permit | 603 |
| the record, to three auditors | 3 × 513 |
| the record, back to the provider | 377 |
| the provider's health, every 3 s | 77 each |

Meeting 100 MB needs under 2,300 bytes a run. Leaving out `User-Agent` would save about 140, and fewer auditors would weaken a provider's claim to its pay. Several records in one request would do, and that is a change of protocol. We changed nothing.

## Auditors and inspections

The four auditors re-ran 1,387 of about 43,000 runs, or 3%, where the parameters ask for 9%. Each runs one job at a time, and so small a roster cannot keep up with such a batch.

We later ran the real state machine on that batch, in virtual time (`rerun/backlog_test.go`). One auditor draws about 1,390 samples, and with runs of 3 s it makes 829 before they are too old to claim, at epochs of 90 s.
That is 7.7% from four. With hourly epochs it makes them all. So short epochs explain a shortfall, but not 3%. The figure above is almost exactly one auditor's draw, and may have been one auditor's count. The run's record is gone.

After both batches the service had nothing against any of the 98 daemons, and only the four cheats were barred.

## The power cut

Two machines, with 14 daemons, lost power and stayed down. `get` by path then read every twentieth input, and all 500 were right.
Beside those reads the plain batch replaced 222 results, which had come from the two cheats that were convicted later. That took 31 s, and all 10,000 were right again. Inspections put only the 14 dead daemons on trial.

The slowest read took 20.1 s. Of 161 more that were timed one by one, the median took 0.13 s, three took 1 to 3 s, and one 20.2 s. That item took 0.12 to 0.16 s a moment later.
An inspection pauses all holders of a stripe for 20 s, and about one of our 175 stripes could be paused at any time, so that is the likely cause. It was not traced.
