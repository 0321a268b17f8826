# The fault scenarios outside CI, under rules 6

A model ran all of `history/scenarios`, and three of `scenarios`, on one machine. The table has every run. No scenario file was changed, and none was stretched with `--slow`.

The first runs were several at a time, on overloaded cores and a busy disk. The later ones had nine cores and a tmpfs, two at a time, with some compiling beside them, and `real-timing` for the first six minutes.
`thirty-one`, `dead-and-slow` and `small-bad-day` ran alone. A *blank* batch is as in the checker's report; splits make some in any run.

The last round was run by a model that wrote none of the fixes. Each scenario had its own network namespace and a tmpfs, and most had three to five cores.
`c0df42d6` and `fc3a4942` differ only in the journal. `999196c6` also changes the gateway's resumed downloads and the clock of the archive's service.

"Overload" is an inference: the auditors logged that they were late and voided their reads, the pulses show stalls, and the run without the load held. That run was also at a later commit.

| scenario | overloaded, at `c4d99a2c` | on nine cores | last round | cause of any break |
|---|---|---|---|---|
| `blip-then-split` | broke `auditing-goes-on`; 82% blank | held at `0b38061a` | held at `c0df42d6` | Overload. |
| `blips` | broke `challenges-are-made`, `reachable-are-judged`; 65% blank | held at `0b38061a` | held at `c0df42d6` | Overload. |
| `changes` | broke `auditing-goes-on`, `reachable-are-judged`; 53% blank | held at `0b38061a`; held at `0b38061a` with the move's fix | held at `c0df42d6` | Overload. Until the move's fix, two of its commands ran two epochs late. |
| `dead-after-split` | broke `reachable-are-judged`; 12% blank | held at `0b38061a`; held at `34cd5d38` | held at `c0df42d6` | Overload. |
| `drops` | broke `bad-providers-fail`; 99% blank | held at `0b38061a` | held at `fc3a4942` | Overload. Almost no read had a proven link, so the provider that refused everything was not judged. |
| `drops-in-split` | broke `bad-providers-fail`, `auditing-goes-on`, `challenges-are-made`; 97% blank | held at `0b38061a` | **broke** at `999196c6` | Overload. In the last round it broke `clients-right`, which asks more than the manual: see below. |
| `flaky` | broke `auditing-goes-on`, `challenges-are-made`, `reachable-are-judged`; 73% blank | held at `0b38061a` | held at `999196c6` | Overload. |
| `flaky-split` | held | held at `0b38061a` | held at `fc3a4942` |  |
| `flap` | broke `reachable-are-judged`; 86% blank | held at `0b38061a` | held at `999196c6` | Overload. |
| `flood` | broke `auditing-goes-on`, `challenges-are-made`, `reachable-are-judged`, `flood-starves-nobody`; 77% blank | held at `0b38061a` | held at `fc3a4942` | Overload. |
| `long` | broke `bad-providers-fail`, `auditing-goes-on`, `reachable-are-judged`; 54% blank | held at `0b38061a` | held at `999196c6` | Overload. The catalog also reached the auditors after the first epoch had begun. |
| `losses` | broke `loss-costs-once`, `auditing-goes-on`, `challenges-are-made`, `reachable-are-judged`; 38% blank | held at `0b38061a` | held at `fc3a4942` | Overload. The catalog also reached the auditors after the first epoch had begun. `loss-costs-once` was itself wrong: see below. |
| `machines` | broke `bad-providers-fail`, `dead-are-not-spared`, `losses-are-found`, `changes-take-force`, `final-with-quorum`, `auditing-goes-on`, `challenges-are-made`, `auditors-rejoin`, `reachable-are-judged`; 86% blank | **broke** at `0b38061a`; held at `0b38061a` with the move's fix | **broke** at `c0df42d6`; held at `fc3a4942` | [A waiting move](../bugs/tests/move-held-up-the-scenario.md) kept back the archive's word. That broke `final-with-quorum` in both runs, and `auditing-goes-on` in the second. The rest is put down to overload: reads were voided, and those that confirm an admission timed out. The run that held had two slow providers disputed in epoch 22. In the last round it broke only `reachable-are-judged`, from overload: see below. |
| `minute` | held | held at `0b38061a` | held at `999196c6` |  |
| `most-clocks` | held | held at `0b38061a` | held at `999196c6` |  |
| `offsets` | held | held at `0b38061a` | held at `999196c6` |  |
| `one-way` | held | held at `0b38061a` | held at `999196c6` |  |
| `one-way-long-grace` | held | held at `0b38061a` | held at `999196c6` |  |
| `peer-flood` | held | held at `0b38061a` | held at `999196c6` |  |
| `providers-return-late` | broke `reachable-are-judged`; 25% blank | held at `0b38061a`; held at `34cd5d38` | held at `999196c6` | No pulse shows a stall, but three of seven auditors logged a late process or late pings in epoch 9. One pass was unverified, and its pay was held for an epoch. |
| `real-timing` | held | not run again | held at `999196c6` |  |
| `repaired` | held | held at `0b38061a` | held at `999196c6` |  |
| `shut-out` | not run | held at `0b38061a` | held at `999196c6` |  |
| `sides` | not run | held at `0b38061a` | held at `999196c6` |  |
| `slow-links` | not run | held at `0b38061a` | held at `999196c6` |  |
| `starved` | not run | held at `0b38061a` | held at `fc3a4942` |  |
| `thirty-one` | not run | held at `34cd5d38` | not run |  |
| `lost-disks` | not run | held at `0b38061a` | held at `999196c6` |  |
| `dead-and-slow` | not run | **broke** at `34cd5d38`; **broke** at `34cd5d38` with the farm's fix; held on idle cores, at `fa78b264` and with the fix below | not run | `sound-never-suspended` in both runs, `slander-fails-nobody` in the first and `good-providers-pass` in the second. One bug in the auditor, and overloaded farms: see below. |
| `small-bad-day` | not run | **broke** at `34cd5d38` | held at `999196c6` | `clients-keep-verdict`. Nine cores cannot hold it: see below. The last round gave it twenty. |

The programs were rebuilt at `0b38061a` during the overloaded runs of `real-timing` and `repaired`, so later client commands in those were of that commit.

## `loss-costs-once` contradicted another rule

A provider lost every copy, and failed in the epoch in which it owned up. Nothing was left to ask of it, so it kept that standing, unverified, as [scoring](../../docs/concepts/scoring.md#standing) and `few-harm-nobody` require.
`loss-costs-once` called that a new charge. It now allows such a row only if no copy is left, nothing was asked, and the standing, the failed epochs and the score are unchanged.
The same record then passes that rule. `TestAFailureOutlastsKnownLossesOnlyIfNothingIsLeftToAsk` breaks each condition.

## `dead-and-slow`

Its slow providers answer after 4.5 s of the 5 s allowed. It broke twice on a busy machine:

- In the first run one farm stalled for 0.69 s. 519 slow providers failed, and 18 were suspended with no logged miss.
- The second had a compiler and a linter on the same cores, and stalls of 0.3 to 0.9 s. 250 providers were suspended with no logged miss.
  Epoch 2 had 9 of its 12 batches, and failed 5,789 prompt providers, with 8,969 rows disputed.

A model then ran it unchanged on nine cores, and stopped processes with SIGSTOP. Scratch builds logged each failed read. "Before" is `fa78b264`, and "after" has [the fix](../bugs/auditing/own-stall-blamed-slow-providers.md). Each row is one epoch, unless it says otherwise.

| build | what was stopped | slow failed | prompt failed |
|---|---|---|---|
| before | nothing, in a whole run; every rule held | 0 | 0 |
| before | auditors, 0.8 s in every 3, for 70 s | 1,868 | 0 |
| after | the same | 1 | 0 |
| after | auditors, 0.8 s in every 1, for 22 s | 0 | 0 |
| before | farms, 0.85 s in every 0.9, for 20 s | 3,991 | 29,175 |
| before | both, 0.8 s in every 1, for 22 s, with some compiling beside them | 3,444 | 2,773 |
| after | the same, with no compiling | 3,582 | 9,155 |
| before | nothing, beside up to 60 busy loops; a farm stalled for 0.1 s | 26 | 0 |
| after | the same; a farm stalled for 1 s | 127 | 0 |
| after | nothing, in a whole run; every rule held | 0 | 0 |

**`sound-never-suspended` found a bug in the auditor.** Its own stall counted against the provider. The run with the second row suspended 719 providers that had logged no miss, and that with the third none.

**`good-providers-pass` broke because the farms really did not answer.** Auditors that stood still for four-fifths of the time failed nobody. Prompt providers failed only when farms were stopped.
In the run with 9,155, the kernel's counters were read at each failure. Of 17,659 failed reads of prompt providers, every one had sent its request at least 4.5 s earlier, and 93% had received no byte.
A farm takes about 3,000 requests a second (calculated) and two-thirds of a core. Many short stalls leave it seconds behind, while requests wait in the kernel's queues. It logs a request only when it reads one, and takes that for its arrival, so the checker calls those providers good.

That is a limit of the laboratory, which [its page](../../docs/internals/meshlab.md#separate-machines) states, and the checker was given no allowance for it.
The logs of the original run were not kept, so its cause is inferred from the likeness: thousands of prompt providers, with one or two accusers. Our farms showed longer stalls than its did, of up to 2.8 s, and its three missing batches were not reproduced.

**`slander-fails-nobody`** breaks whenever one read of a slow provider fails, as the scenario's own comment foresees. With three slots, one auditor's failure is over a tenth of the challenges that count.

**The farm's log of misses.** After the first run, the farm also logged a miss if a delayed answer really took too long, or if its reader left after half the time to answer.
A review by a model objected that the second clause excused an auditor that gives up early. It now also needs stalls that the farm itself recorded in that read's time, longer than the delay left to spare.
`TestASlowAnswerThatItsReaderDidNotGetInTimeIsLoggedAsMissed` fails without that condition. A farm that is seconds behind may then log too little: the run with 9,155 broke `sound-never-suspended` for six providers.

## `small-bad-day`

Its 37 processes took 8.6 of the nine cores. Farms stalled for up to 22 s, auditors made 11% to 21% of their challenges, every provider was disputed, and clients did not reach the last verdict. All four epochs became final.
The programs of `1cde446b`, with some compiling beside them, broke promise 5 too, and made 4% to 9% of their challenges.
That run shows nothing about the bad day itself.

In the last round it had twenty cores, and used 13.3. Every rule held, auditors made all their challenges, and no good provider failed.
The longest stall was 0.07 s, and the longest wait for a verdict 1.11 s. One `get` of about 900 failed, which was not traced.

## `machines` in the last round

The first run shared ten cores with two other scenarios. It broke no promise, but `reachable-are-judged` 74 times; the report's examples are of epochs 2 to 4.
In each epoch from 2 to 14 the pulses show a stall of 161 to 352 ms, where 160 are tolerated. Auditors logged that they were late, and voided those reads.
It was run once more, on eight cores of its own, with six more after 100 s. It kept about seven busy, had no blank batch before its first split, and every rule held.

## `drops-in-split` in the last round

It broke `clients-right` twice in 717 cases, so `meshlab` reported a broken promise. The machine was not overloaded, and the scenario was not run again.
Both were a `get` of one item, which wrote the right bytes. Its only passing holder had begun to drop requests, and a fresh bulletin had suspended it as flaky.
The client asked that holder first, was kept waiting, and let a failed provider race it, which won.

[The manual](../../docs/guides/client.md) puts suspended holders and those that do not pass in one group, so the client did as it says.
The checker's `routed` knows nothing of bulletins. It allows a holder that does not pass only after an error from each that does, and a lost race is no error.
This was traced from the record and the code. **The checker has not been changed**, so the scenario can break again in this way.

## Not run

- `machines.yaml` on separate machines, which were not available. Its clock jumps and real power cuts are therefore untested.
- `long.yaml` with `--shuffle`, for lack of time.
- The other files of `scenarios`, which were not part of this work. The full-scale ones need more than one machine.
- In the last round, for lack of time: `thirty-one`, `dead-and-slow`. Their last runs are of older programs.
