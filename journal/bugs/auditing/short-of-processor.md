# A mesh that was short of processor time stopped finalizing

**Found by** the project's own runs: see [one-machine](../../runs/one-machine.md) and [reliable-tests](../../decisions/reliable-tests.md).

**How it showed.** 56 auditors on one core, with epochs of 10 s, finalized nothing in 80 s. 80 auditors that were moved from five cores to one for 90 s finalized nothing then,
and were still 90 s behind 100 s after they had the five back.

**Causes.**

- Auditors sent at a fixed pace, whatever they could read: reports, votes, pings, and a batch for each slot, though all its reads were void. So each step of a close waited behind a longer queue than the last.
- To seal, an auditor needed reports from a quorum that were all under about 5 s old. One that took longer to get round its peers never had them.
- Every void batch had to be fetched and checked later. An epoch of the backlog cost as much as a real one, so a mesh with little to spare never gained.

**Fix.** The session measures how long events wait for it. While a verdict is over 10 s late, the replica's timeouts and repeats stretch in proportion to that, and above the link's tolerance
no slot is opened. Neither looks at what any read met, so neither biases a rate. A connected peer's latest report shows that it has passed cutoff, however old that is.

| real processes | before | after |
|---|---|---|
| 56 auditors on one core | no verdict in 80 s | the first 38 s late, and then one every 12 s |
| 80 auditors, on one core for 90 s | still 90 s late at the end | the first 85 s late; 3 s late about a minute after the cores came back |
| 22 of `auditmesh` on one core with real challenges, beside up to 60 busy loops; two restart on damaged disks | not run | at most 16 s late, and on time at the next cutoff; both rejoined; only the dropper failed |

Each is one run. The first two predate the rule that auditing stays off for 10 s. Without it, auditing resumed whenever the lag dipped, and refilled the backlog.
When the providers shared the busy core, their own proxies saw them answer late, and they failed for that.

With that rule, the 56 auditors had the first verdict 44 s late, and then one about every 9 s. `colluders.yaml` at `--slow 4` on two cores, which once lost its quorum, finalized both epochs within 26 s.
There the providers' processes shared the cores, every client's `get` failed, and 1,878 good providers were marked failed, nearly all of them disputed. One epoch of it, with the auditors alone on the two cores, failed none.

**Cost.** An overloaded auditor makes no reads, so it also finds no bad data and carries no job records in those slots. A mesh whose verdicts are under 10 s late is not affected.

**The auditor on a damaged disk** was once [still fetching the catalog](../../decisions/history-checker.md) when its run ended. We could not make that recur. In `minute.yaml` on two cores beside six busy loops it recovered in 1.3 s before this change,
and in 1 s after. Among 22 auditors on one core beside 40 busy loops, two took 21 and 15 s, and took part from then on.

**A wrong guess.** We suspected the 2 s for which an auditor glances at its peers for a newer verdict. A later glance uses a slow answer, so that is no trap.

**Tests.** `TestAMeshThatReadsSlowlyGoesOnFinalizingAndCatchesUp` and `TestAnEpochIsSealedThoughAQuorumIsNeverHeardFromAtOnce` in `internal/agree/replica`, and `TestAnAuditorThatCannotKeepUpStopsAuditingUntilItCan` in `internal/auditor`.
