# The fault scenarios outside CI, under rules 6

A model ran all of `history/scenarios`, and three of `scenarios`, on one machine. The table has every run. No scenario file was changed, and none was stretched with `--slow`.

The first runs were several at a time, on overloaded cores and a busy disk. The later ones had nine cores and a tmpfs, two at a time, with some compiling beside them, and `real-timing` for the first six minutes.
`thirty-one`, `dead-and-slow` and `small-bad-day` ran alone. A *blank* batch is as in the checker's report; splits make some in any run.

"Overload" is an inference: the auditors logged that they were late and voided their reads, the pulses show stalls, and the run without the load held. That run was also at a later commit.

| scenario | overloaded, at `c4d99a2c` | on nine cores | cause of any break |
|---|---|---|---|
| `blip-then-split` | broke `auditing-goes-on`; 82% blank | held at `0b38061a` | Overload. |
| `blips` | broke `challenges-are-made`, `reachable-are-judged`; 65% blank | held at `0b38061a` | Overload. |
| `changes` | broke `auditing-goes-on`, `reachable-are-judged`; 53% blank | held at `0b38061a`; held at `0b38061a` with the move's fix | Overload. Until the move's fix, two of its commands ran two epochs late. |
| `dead-after-split` | broke `reachable-are-judged`; 12% blank | held at `0b38061a`; held at `34cd5d38` | Overload. |
| `drops` | broke `bad-providers-fail`; 99% blank | held at `0b38061a` | Overload. Almost no read had a proven link, so the provider that refused everything was not judged. |
| `drops-in-split` | broke `bad-providers-fail`, `auditing-goes-on`, `challenges-are-made`; 97% blank | held at `0b38061a` | Overload. |
| `flaky` | broke `auditing-goes-on`, `challenges-are-made`, `reachable-are-judged`; 73% blank | held at `0b38061a` | Overload. |
| `flaky-split` | held | held at `0b38061a` |  |
| `flap` | broke `reachable-are-judged`; 86% blank | held at `0b38061a` | Overload. |
| `flood` | broke `auditing-goes-on`, `challenges-are-made`, `reachable-are-judged`, `flood-starves-nobody`; 77% blank | held at `0b38061a` | Overload. |
| `long` | broke `bad-providers-fail`, `auditing-goes-on`, `reachable-are-judged`; 54% blank | held at `0b38061a` | Overload. The catalog also reached the auditors after the first epoch had begun. |
| `losses` | broke `loss-costs-once`, `auditing-goes-on`, `challenges-are-made`, `reachable-are-judged`; 38% blank | held at `0b38061a` | Overload. The catalog also reached the auditors after the first epoch had begun. `loss-costs-once` was itself wrong: see below. |
| `machines` | broke `bad-providers-fail`, `dead-are-not-spared`, `losses-are-found`, `changes-take-force`, `final-with-quorum`, `auditing-goes-on`, `challenges-are-made`, `auditors-rejoin`, `reachable-are-judged`; 86% blank | **broke** at `0b38061a`; held at `0b38061a` with the move's fix | [A waiting move](bug-move-held-up-the-scenario.md) kept back the archive's word. That broke `final-with-quorum` in both runs, and `auditing-goes-on` in the second. The rest is put down to overload: reads were voided, and those that confirm an admission timed out. The run that held had two slow providers disputed in epoch 22. |
| `minute` | held | held at `0b38061a` |  |
| `most-clocks` | held | held at `0b38061a` |  |
| `offsets` | held | held at `0b38061a` |  |
| `one-way` | held | held at `0b38061a` |  |
| `one-way-long-grace` | held | held at `0b38061a` |  |
| `peer-flood` | held | held at `0b38061a` |  |
| `providers-return-late` | broke `reachable-are-judged`; 25% blank | held at `0b38061a`; held at `34cd5d38` | No pulse shows a stall, but three of seven auditors logged a late process or late pings in epoch 9. One pass was unverified, and its pay was held for an epoch. |
| `real-timing` | held | not run again |  |
| `repaired` | held | held at `0b38061a` |  |
| `shut-out` | not run | held at `0b38061a` |  |
| `sides` | not run | held at `0b38061a` |  |
| `slow-links` | not run | held at `0b38061a` |  |
| `starved` | not run | held at `0b38061a` |  |
| `thirty-one` | not run | held at `34cd5d38` |  |
| `lost-disks` | not run | held at `0b38061a` |  |
| `dead-and-slow` | not run | **broke** at `34cd5d38`; **broke** at `34cd5d38` with the farm's fix | `sound-never-suspended` in both runs, `slander-fails-nobody` in the first and `good-providers-pass` in the second. Open: see below. |
| `small-bad-day` | not run | **broke** at `34cd5d38` | `clients-keep-verdict`. Nine cores cannot hold it: see below. |

The programs were rebuilt at `0b38061a` during the overloaded runs of `real-timing` and `repaired`, so later client commands in those were of that commit.

## `loss-costs-once` contradicted another rule

A provider lost every copy, and failed in the epoch in which it owned up. Nothing was left to ask of it, so it kept that standing, unverified, as [scoring](../docs/scoring.md#standing) and `few-harm-nobody` require.
`loss-costs-once` called that a new charge. It now allows such a row only if no copy is left, nothing was asked, and the standing, the failed epochs and the score are unchanged.
The same record then passes that rule. `TestAFailureOutlastsKnownLossesOnlyIfNothingIsLeftToAsk` breaks each condition.

## `dead-and-slow`

Its slow providers answer after 4.5 s of the 5 s allowed. One farm stalled for 0.69 s as the run began, and 519 of them failed in epoch 1. None did in epoch 2, and no prompt provider failed.

- `slander-fails-nobody` broke, as the scenario's own comment foresees. With three slots, one auditor's failure is over a tenth of the challenges that count. This is not fixed.
- `sound-never-suspended` broke for 18 providers. The six that the report names were all slow ones. The farm logged a miss only by the delay that it planned, so it had no record of answers that a stall made late.
  It now also logs one if a delayed answer really took too long, or if its reader left after half the time to answer. Real runs already count any answer after that half.
  `TestASlowAnswerThatItsReaderDidNotGetInTimeIsLoggedAsMissed` fails without that.

**That change was not enough, and the scenario still fails.** The next run had a compiler and a linter on the same cores. Its first epoch failed only dead providers. Late in its second, processes stalled for 0.3 to 0.9 s.

- `sound-never-suspended` broke for 250 providers. The one that was looked at is a slow one, whose first logged miss came 17 s after its suspension.
  An auditor's own stall counts against a provider if it is under the tolerance of 1 s, which is more than these providers' margin. That is a guess at the cause, and has no test.
- `good-providers-pass` broke. Epoch 2 had 9 of its 12 batches, and failed 5,789 prompt providers, with 8,969 rows disputed. The ten that the report names had one accuser each. The cause was not found.

## `small-bad-day`

Its 37 processes took 8.6 of the nine cores. Farms stalled for up to 22 s, auditors made 11% to 21% of their challenges, every provider was disputed, and clients did not reach the last verdict. All four epochs became final.
The programs of `1cde446b`, with some compiling beside them, broke promise 5 too, and made 4% to 9% of their challenges.
The run shows nothing about the bad day itself, and needs repeating on more cores.

## Not run

- `machines.yaml` on separate machines, which were not available. Its clock jumps and real power cuts are therefore untested.
- `long.yaml` with `--shuffle`, and `real-timing` on idle cores, for lack of time.
- The other files of `scenarios`, which were not part of this work. The full-scale ones need more than one machine.
- Most scenarios after the last change to the rule on late returns, which came between `0b38061a` and `34cd5d38`. The two that aim at that rule ran again.
