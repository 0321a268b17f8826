# Three hundred auditors on one machine

> 300 auditors fit on 32 threads once timers stop talking to everyone and closing comes first.

## Problem

`full-close.yaml` had never completed, and `short-close.yaml` had failed in every one of ten runs on idle machines of 32
threads. Epoch 2 was late or never final. Each auditor has a tenth of a thread there, so 0.1 s of its time is a second of waiting.

## Wrong guesses

We had profiled one auditor with `pprof`, and suspected three things. A profile of the whole machine (`perf record -a -g`) at
`98236ec` cleared two of them.

| guess | finding |
|---|---|
| scoring is repeated whenever holdings change | it ran once in every auditor, but took a median of 27 s to get its turns |
| a child process for each re-run | 1 to 2% of the time, in runs that got so far |
| crowds and farms use the missing third | 8% and 0.5%. Auditors used 91%, much of it where `pprof` does not look: the Go runtime's monitor thread and scheduler. |
| heartbeats that echo | the echo is free, but the heartbeats were the largest cost |

## What the time went on

**Before the first epoch had begun, the idle mesh used 20 of the 32 threads.** In epoch 1 it used 28:

| threads | | cause |
|---|---|---|
| 6.7 | reading and writing peers' connections | two messages in three were pings: one a second to each of 299 peers |
| 4.3 | the runtime waking and parking | each ping, and a tick of auditing every 20 ms, woke a sleeping process |
| 6.2 | auditing | generated outcomes were sorted into the queue of real challenges; each tick sorted all peers |
| 6.1 | the protocol | 3.7 of it verifies batches, which stays |
| 4.9 | syncs, collection, the laboratory, other work on the machine | |

That left nothing for cutoff, and then timers finished it off. An auditor that had not decided repeated its status to everyone
every 0.6 s, and reported every 1.2 s. Each report drew resent seals, and fetches of batches that were already on their way:
39 MB received instead of 9. The median auditor sealed after 1.9 s and decided after 62 s.

## Changes

- **Peers take turns at heartbeats** (below). Auditing reads a cached survey of the links.
- **Repeats to everyone slow down with the roster,** and routine reports pause at cutoff.
- **Outcomes are generated in run order as a slot opens,** and auditing ticks slowly with nothing to start. Skipping passes
  altogether was not built: every run still needs its lot and its ticket, or the spot checks would find everyone idle.
- **The next epoch's batches wait for the verdict.** With 60 s epochs a slot ends 2 s before cutoff, and checking its 90,000
  copies takes the machine nearly 2 s.
- **Seals go by each peer's least delayed recent report.** The latest one had often waited behind scoring.
- **Only the sum of the shares is checked for the subgroup,** and the roster's keys are decoded before cutoff.
- **The laboratory runs auditors under `nice`** on a crowded machine. With 100 auditors beside other work, the median auditor had
  verdict 2 after 0.9 s and the median client after 3.5 s, because 1,000 clients had the weight of one process. This changes
  who waits, not the work. Its effect was not measured alone.

[Shorter batches](growth.md), [faster scoring](../decisions/scoring-speed.md) and changes in the client landed at the same time, and the
figures below include them.

## Heartbeats in turns

Auditing needs to know within about 2 s whether a quorum is in reach, to tell a provider's silence from its own.

| | pings received a second, 300 auditors | an hour | |
|---|---|---|---|
| everyone, each second | 299 | 27 MB | what 60 s epochs had |
| everyone, each 2.5 s | 120 | 11 MB | what long epochs had |
| the same, riding on other messages | about 70, and 120 with long epochs | 11 MB | not built: all peers would fall into step, and a slot's evidence would be 2.5 s old at its worst |
| probe a few, who answer | about 16 | 1.4 MB | not built: under overload probing everyone doubles the messages |
| **turns, and everyone when three are late** | 24 | 2.2 MB | chosen |

The rates are calculated, and a test counts the last. With a third of the peers cut off, three of them are due within a second 98
times in 100. So an auditor with enough connections and under three overdue pings takes a quorum to have been in reach a second
ago. Lag still needs real evidence from most peers, so liars cannot fake it. The price is that a single dead connection lasts up to
20 s instead of 10, and that three liars can bring back the old traffic.

The first version forgot that it had asked a peer as soon as it stopped asking. With exactly a third cut off, the last two
connections then looked healthy again, and so did the quorum, in 7 of 40 runs of the test. A deadline now stays until a ping meets it.

When only outbound traffic was lost, the third slow peer could come a heartbeat late: 7 cuts in 2,000 showed later than the 3.75 s
that auditing allows. Now one peer that newly shows a lag has everyone asked, and 1 in 2,000 is still late.

A heartbeat's pings first left in one burst. When all that an auditor sent was lost just after one, nothing could show for 2.5 s,
and a quorum sometimes seemed in reach for more than the 3.75 s that auditing allows. They now leave in five parts. The longest such
time was 3.8 s in 1,250 simulated cuts before, and 3.0 s in 4,000 after. It is still a matter of chance, calculated at a few in a million.
An extra ping from each peer that misses ours was not built, since it would make those peers look in reach.

## A fault that this introduced

Holding batches back compared only with the time to release them. When six of ten clocks jumped a month ahead and back, each of
those auditors held a batch for next month, and all its later batches queued behind it. The history checker found it on
separate machines. A batch whose epoch has not begun is no longer held.

## Results

    make build && bench/close.sh scenarios/full-close.yaml out

Three runs of each commit, in turn, on an idle AMD EPYC virtual machine of 32 threads. Outcomes are generated. `98236ec` has the
code of the baseline, with its folders moved.

| | `98236ec` | `2edcdd0` |
|---|---|---|
| the scenario passes | never; 1, 2 and 2 of 3 epochs checked | **all three times** |
| verdict wait, epoch 1 | 29.2, 7.6, 14.1 s | 2.01, 1.90, 2.01 s |
| epoch 2 | some clients never had it | 2.62, 1.89, 2.72 s |
| epoch 3 | never final | 2.47, 2.46, 2.27 s |
| the median client's wait | | 1.4 to 2.1 s |
| the median auditor decides; has the verdict | 2.1 to 16.8 s; 3.3 to 23.4 s | 0.84 to 0.96 s; 1.3 to 2.4 s |
| the busiest auditor's processor time in an epoch | 8.0 to 12.2 s | 3.4 to 4.8 s |
| the whole machine's, in a run | 9,100 to 9,300 s in about 317 s | 4,400 to 4,600 s in about 251 s |
| an auditor's memory | 111, 156, 174 MB | 132, 132, 134 MB |
| received from peers in epochs 1, 2 and 3 | | 2.8, 6 and 18 to 20 MB |

**The target of 2 s is missed:** two epochs of nine met it, and the worst took 2.72 s. No client request failed. The first run of
`98236ec` lost 499 s of processor time to the host.

Halfway, without the last pacing of reports and the cheaper certificate, `short-close.yaml` passed four times of four with worst
waits of 2.5 to 3.0 s. Pinned to 20 threads it passed twice, with 3.5 and 4.0 s. Its auditor with an empty disk rejoined in 3.7 to
4.4 s, and on 20 threads in 9.5 and 17.7 s. In those runs auditors used about 91% of the time, crowds 7% and farms 2%.

One run of `full-close.yaml` beside other work passed too, but 30 auditors skipped a slot after a close. Auditing read its whole
backlog of batches before it looked at the clock, and now stops every 250 ms to do so. The runs above lack no batch.

## Still open

- **Between signing and serving a verdict the median auditor takes 0.4 to 1.5 s,** and that is what misses the target. We have no
  profile of that second with 300 auditors. About 6,000 syncs of auditors and clients on one file system are a suspect.
- Epoch 3 receives three times the bytes of epoch 2. The guess is that batches held back during a close are fetched as well as pushed.
- **Under about 16 threads the mesh does not keep up,** and nothing sheds the work of checking batches. Beside other work that left
  it 12 to 22 threads, one run finalized no epoch. That led to holding batches back while round trips are slow. A second such run
  finalized epoch 1 after 14 s and not epoch 2. The two are not comparable, so the rule's worth is not shown. [That has changed](../bugs/auditing/short-of-processor.md).
- **A mesh that is always late adopts no change.** That explains a failure of `TestTheRosterChangesWhileTheMeshRuns` under load.
  With eight copies on two busy cores it fails every time: its 1 s epochs take 1.3 to 3 s to close, and a seal made after the middle of
  the next epoch named no change, by design. [That has changed](../decisions/terms.md#a-mesh-that-is-always-late).
- About a fifth of what remains is one VRF proof and one signature for each batch. Only a different source of seeds would remove it.
