# Knock, and count a refusal at once

**Problem.** A dead stock server stayed listed for 55 s, since its reads cost 22 kB and auditors therefore took turns slowly. A provider that refused connections stayed for 16 s, like a silent one,
since every failure waited for the link's proof. One that dropped a tenth of its reads stayed for 235 s. The targets were 16, 8 and 160 s, with no sound provider on a thin line suspended for it.

All figures are simulated, by the real state machines in `internal/lab/trialsim`, with 300 auditors of which 99 cover for the dead. Each is one run with seed 901, as the median and the 99th percentile in seconds.

    go test ./internal/lab/trialsim -run xx -bench 'Kinds|Dropping' -benchtime 1x -seed 901

| each change alone | machine off | refuses | refuses through a relay | stock server off | stock server hangs | drops 10% |
|---|---|---|---|---|---|---|
| none | 16.1; 23 | 16.4; 25 | 16.3; 22 | 55; 87 | 55; 89 | 235; 475 |
| knocks, late after 1 s | 14.6; 22 | 14.6; 22 | 16.3; 22 | 15.0; 21 | 55; 85 | 235; 427 |
| refusals count at once | 16.1; 23 | 9.7; 17 | 9.7; 16 | 54; 87 | 55; 90 | 235; 475 |
| a quicker sample for dropping | | | | | | 180; 331 |
| in a trial for dropping, those that are left use the others' turns | | | | | | 220; 443 |
| all four | 14.4; 22 | 7.5; 14 | 9.7; 16 | 15.1; 22 | 55; 90 | 166; 569 |
| **chosen: the first two, with knocks late after 2 s** | **15.0; 24** | **7.6; 16** | **9.5; 18** | **16.0; 25** | 55; 91 | as before |

The 99th percentiles rest on 100 to 1,000 providers, and move by 1 to 2 s between variants that cannot affect them.

## Knocks

A dead server sends nothing, so the pace of a trial protects only live ones from false alarms. We wanted a read that is nearly free for a live server.

| option | why not |
|---|---|
| Read only the top page of the tree, of 2 kB. | A hung disk with a cached tree passes it, and would then escape the trial. It also makes 10 requests a second at servers that were told to allow for 4 reads. Not built. |
| Read 1 KiB of data, unverified. | The same requests, and a server could pass with wrong bytes. Not built. |
| Let each echo ask the next 24 auditors to read at once. | A prototype gained 1 s. By the code, 99 false echoes would make all honest auditors read within a second. Not built here, and a test now has liars send echoes. |
| **Only connect.** | Chosen. A failure is the failure of a read. A success is ignored, so no provider gains by telling knocks from reads. |

It helps only where the server takes no connection. A hung stock server, or a proxy that answers 502, is as slow as before.

**Knocks first harmed very thin lines.** The model lets a knock wait in the queue that the trial's reads have filled. Late knocks then confirmed a false alarm before its denials came.
One liar hounded 80 daemons with room for 6 reads a second, where 15 is asked for, for 20 minutes:

| a knock is late after | suspended | challenges failed in the first 6 minutes; later |
|---|---|---|
| no knocks | 33 | 1,182; 53 |
| 1 s | 63 | 1,538; 110 |
| **2 s** | 33 | 1,264; 84 |
| 3 s | 31 | 1,115; 56 |

The first design made no knocks at a provider that was marked as thin. That changed nothing in this table, and four liars can set the mark, so it went.
`TestOneLiarOverloadsAVeryThinProviderOnlyOnce` failed with 1 s, passed with 2 s, and with 3 s passed only while thin providers were spared. It wants no later failure at all, which the table shows is not true of every seed even without knocks. It is unchanged.

**Knocks then starved the trials for dropping.** They were first paid from the seats' rations for reads. No test showed harm, but the two-hour bad day did (`-bench BadDay -partial=false -providers 10000`, seeds 502 and 503):

| | drops 20%: median; worst of 25, s | stock server off: median, s | trial reads and knocks, of the plan |
|---|---|---|---|
| no knocks | 128, 133; 177, 311 | 57, 61 | 15% |
| knocks from the same rations | 157, 194; **never, twice** | 16.4, 16.1 | 13% |
| **rations of their own, and a knock that connects is no needless trial** | 125, 132; 162, 384 | 15.7, 16.9 | 21% |

## Refusals

The link's proof guards against the auditor's own network. That can forge a refusal, but then it forges many. So a refusal counts early only while few providers refuse, and a later read has passed.
Probes would be evidence that no provider can influence, but liars on the panel could then refuse them and bring back the wait. When many providers refuse together, the old wait applies.

Only the finding "down" is early. The drop is counted when the link is judged, as before. Otherwise a provider that resets a tenth of its reads would never raise a flaky alarm, which needs a pass after the drop.

## Dropping: missed

Both quicker designs made sound providers fail, so neither was kept. The code is in [experiments](../../experiments/README.md).

- The sample at 14 reads a second, added to a false down alarm's 10, suspended daemons with the stated room of 15. It also suspended one with room for 6 that had merely lost a read.
- Using the others' turns made one liar overload a very thin provider again and again.

A sample needs about 14 rounds of reads, and the only way to shorten it is more load on providers that may be sound. Daemons that have measured a fast line could ask for that. We did not build it: readers retry a dropped read elsewhere within 0.25 s.

## A lost shard: missed

The target was a mark within 1.3 hours at 99%. With stripes the mean provider has 448 shards. The attack table's case for hidden losses, with that many in place of 900, gives 1.8 hours, and with 224 it gives 1.5 (300 auditors, 99 lying, 900 losses, seed 1).
So twice the challenges would still miss, since the wait for the next verdict takes up to an hour, and would cost a volunteer 5.4 GB a month more. A stripe can lose 16 shards before it is rebuilt, so we left it.
