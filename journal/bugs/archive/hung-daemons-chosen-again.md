# `place` chose hung daemons again for every stripe

**Found** by an independent test of limits, by a model. With 120 of 400 daemons hung and their ports open, 20 stripes took 234 s in place of 2, and ended only when the daemons woke.

**Cause.** The packer moved a shard after 30 s, and cancelled its upload. A cancelled upload counts against nobody, so the next stripe chose the same daemon. A round also read the verdict only once.
If over half of a stripe's uploads hung, none was slower than the others, and all waited for the stall limit of two minutes. So did whole copies. A rebuild's own time limit counted against nobody either.

**Fix.** The pool of providers, which stripes, rebuilds and whole copies share, now calls a provider whose uploads have stood still for 2 s. If it stays silent for 10 s while another answers promptly, its uploads move.
The pool then also calls the next 512 providers that it would choose. A provider that is silent, was far slower than the others, or is failed by a later verdict or bulletin is chosen last.

**Options not taken.** These were reasoned about, and not built.

- *Count a slow upload as a strike.* Each hung daemon would still cost three waits of 30 s, and a replacement hangs too in three of ten cases. Three strikes also close a provider, so a mesh with no spare home would fail where it now waits.
- *Only follow verdicts and bulletins.* Auditors know nothing of a daemon that holds nothing.
- *Call every provider.* That is 40,000 requests for one silent daemon.

**Result.** One run each with real daemons, on four shared cores:

| | before | now |
|---|---|---|
| 96 stripes of 3-of-6, with 2 of 12 hung | 7 to 10 stripes after 120 s, in the finder's runs | 14 s |
| 160 files in stripes of 16-of-40, with 36 of 120 hung | not run | 26 s, against 3 with none hung |
| 300 files as whole copies, with 36 of 120 hung | not run | 27 s, against 4 |

**Cost.** A few small requests, and a look at the verdict every minute of a long round. While providers are avoided, a copy may go to one that shares a payee or a network with another holder. Repair mends that later.
A daemon that answers calls and hangs only in uploads still costs 30 s once in each round, or two minutes for a whole copy.

**Tests.** `TestProvidersThatHangAreNotChosenForLaterStripes`, `TestWholeCopiesDoNotWaitForProvidersThatHang`, `TestAProviderThatWasFarSlowerIsNotChosenForLaterStripes`,
`TestLaterStripesAvoidAProviderThatANewVerdictFails` and `TestARebuildDoesNotWaitForTargetsThatHang` fail with the fix switched off. `TestASilentProviderIsAwaitedIfNoOtherCanTakeItsShard` guards the mesh with no spare home.
