# The history checker's runs on the first release

> The checker's runs on the first version.

These are the runs behind the first release's claims. [history-changes.md](../decisions/history-changes.md) has the later ones. The two
scenarios in `limits/` have since moved up beside the others.

At `4c749d2`, 26 runs were made on one machine. No rule broke in 24. **The other two are written to show known [limits](../decisions/own-trouble.md), and break one rule each.**

| scenario | what broke | how |
|---|---|---|
| `limits/blip-then-split.yaml` | `good-providers-pass`, in 44 of 144 | With 0.6 s to answer, a split of 0.1 to 0.4 s goes unnoticed. A long one then voids the slots that would outweigh its silences. With 5 s to answer, `real-timing.yaml` tries the same and holds. |
| `limits/drops-in-split.yaml` | `droppers-fail`, in 3 of 73 | A provider starts to drop 30% of requests while the auditors are split, and passes until they meet again. |

**Today's handling of splits has not been run on separate machines, nor with delay on the links.**

The rules also let these by:

- After a split, make-up challenges and contests can [multiply the load](../decisions/load.md), so that providers
  answer late and fail. None did in those 24 runs.
- A short split can leave silences that fail nobody: 171 in `blips.yaml`, and 9 in `real-timing.yaml`.
- In a split, providers are judged on few challenges. So one that has lost a single copy can fail as a whole.
- A repaired provider that a split hides keeps its failure, marked unverified, until the split ends.

With four flaky providers and a dead one in twelve, `flaky.yaml` failed just those five in all 18 epochs. None of the 500 batches of its epochs without a split was blank.

In `flood.yaml` each of two auditors got over 61,000 connections and 6 GB. All four served each verdict within 25 ms of cutoff.
A flooded auditor's memory reached 60 MB, against about 9 MB without. A stranger's flood was not tried at full scale.

## Cases

Each scenario ran once, on AMD EPYC virtual machines. The first four columns are from one machine, with 5 to 9 threads for a run.

| column | commit | run |
|---|---|---|
| 12 namespaces | `4c749d2` | `local` with `machines.yaml`: 38 epochs of 8 s. Seven crashes, five of them of all auditors. An even split over five cutoffs, and a one-way split over two. Full, empty, old and damaged disks, starvation and pauses. |
| splits | `4c749d2` | `local` with `one-way`, `one-way-long-grace`, `offsets`, `blips`, `flap`, `sides`, `slow-links`, `repaired`, `shut-out`, `flaky`, `flaky-split`, `thirty-one` and `real-timing` |
| mixed | `4c749d2` | `local` with `minute`, `long` with seeds 1 and 2, `starved` and `flood` |
| `lab` | `4c749d2` | `faults`, `colluders`, `attacks`, `peer-flood` and `most-clocks` |

The others are from separate machines, **at earlier commits** and with four rules fewer. On 12 machines, a one-way split failed four perfect
providers. `one-way.yaml` showed the same on one machine, and passes since auditors [call the roll](../decisions/roll-call.md).

| column | commit | run |
|---|---|---|
| 12 machines | `d8c555d` | `machines.yaml`, with real power cuts for its crashes. Ten one-core auditors had 25 to 35 ms added to each packet. Three clocks went wrong, then six. |
| 300, real | `a435037` | `watch` of `full.yaml`, with two epochs of 6.5 minutes: real challenges, 60 colluders, auditors on 90 machines |
| 300, attacks | `d8c555d` | `watch` of `full-attacks.yaml`: generated outcomes, 99 attackers, auditors on 90 machines |
| 300, faults | `af9faf9` | `watch` of `full-faults.yaml`: generated outcomes, auditors on 75 machines, with a real partition over cutoff 7 and a power cut of all auditors at cutoff 8 |
| 30, real | `2c8a10a` | `watch` of `full-rate.yaml` |

The table counts cases, and a dash means that the run had none.

| rule | 12 namespaces | splits | mixed | `lab` | 12 machines | 300, real | 300, attacks | 300, faults | 30, real |
|---|---|---|---|---|---|---|---|---|---|
| `valid-files` | 9,238 | 35,156 | 11,687 | 5,415 | 9,121 | 11,112 | 10,532 | 32,742 | 1,002 |
| `one-root` | 1,368 | 4,837 | 1,851 | 835 | 1,356 | 5,104 | 2,106 | 7,398 | 394 |
| `signs-once` | 8,400 | 53,070 | 12,250 | 6,754 | 8,041 | 12,000 | 16,814 | 50,610 | 1,200 |
| `acknowledged-included` | 3,654 | 22,999 | 5,199 | 3,277 | 3,437 | 6,000 | 8,414 | 25,308 | 600 |
| `recomputes` | 114 | 642 | 204 | 48 | 114 | 4 | 6 | 18 | 4 |
| `rows-follow-inputs` | 912 | 2,052 | 1,352 | 7,050 | 912 | 80,000 | 120,000 | 360,000 | 80,000 |
| `pay-and-weight` | 508 | 2,826 | 781 | 833 | 511 | 1,402 | 2,163 | 6,369 | 862 |
| `scores-move-slowly` | 1,258 | 4,105 | 1,840 | 4,644 | – | – | – | – | – |
| `passes-were-served` | 9,120 | 22,008 | 12,800 | – | 9,120 | – | – | – | – |
| `bad-providers-fail` | 76 | 238 | 103 | 388 | 81 | 800 | 1,200 | 3,600 | 799 |
| `droppers-fail` | 55 | 83 | 70 | – | 54 | – | – | – | – |
| `splits-flatter-nobody` | 3 | 7 | 6 | – | – | – | – | – | – |
| `lost-copies-fail` | 37 | – | 55 | – | 37 | – | – | – | – |
| `in-order` | 76 | 428 | 136 | 48 | 76 | 4 | 6 | 18 | 4 |
| `never-early` | 38 | 214 | 68 | 24 | 38 | 2 | 3 | 9 | 2 |
| `none-without-quorum` | 8 | 50 | 9 | – | 8 | – | – | – | – |
| `never-partial` | 1,443 | 5,265 | 1,985 | 790 | 1,430 | 608 | 912 | 2,736 | 68 |
| `final-with-quorum` | 38 | 214 | 68 | – | 38 | – | – | – | – |
| `auditing-goes-on` | 38 | 214 | 68 | 24 | 38 | – | – | – | – |
| `challenges-are-made` | 210 | 270 | 205 | – | – | – | – | – | – |
| `auditors-rejoin` | 87 | 435 | 165 | – | 87 | 600 | 600 | 600 | 60 |
| `auditors-never-back` | 431 | 2,511 | 648 | 63 | 428 | 4,500 | 1,500 | 6,780 | 330 |
| `clients-never-back` | 15,391 | 9,327 | 6,943 | 4,360 | 10,805 | 1,962 | 683 | 2,204 | 1,437 |
| `clients-keep-verdict` | 4,751 | 2,933 | 2,187 | 1,227 | 3,353 | 578 | 202 | 641 | 389 |
| `clients-right` | 19,492 | 12,147 | 8,999 | 5,001 | 13,758 | 2,228 | 778 | 2,561 | 1,646 |
| `clients-get-past` | 7,469 | 3,627 | 2,025 | – | 4,062 | – | – | – | – |
| `slander-fails-nobody` | 631 | 1,138 | 885 | 6,488 | 588 | 79,183 | 118,575 | 296,377 | 79,144 |
| `good-providers-pass` | 684 | 1,579 | 1,010 | 5,824 | **4 broke** of 702 | 75,200 | – | – | 75,353 |
| `reachable-are-judged` | 386 | 471 | 576 | – | – | – | – | – | – |
| `intact-items-pass` | 42 | 56 | 64 | 228 | 46 | 19 | – | – | 3 |
| `right-jobs-pass` | 912 | 2,052 | 1,352 | 7,041 | 912 | 80,000 | 120,000 | 360,000 | 80,000 |
| `memory-bounded` | 6,008 | 46,425 | 6,378 | 2,688 | 6,411 | – | – | – | – |
| `flood-fills-no-disk` | – | – | 2 | 10 | – | – | – | – | – |
| `flood-starves-nobody` | – | – | 4 | 4 | – | – | – | – | – |
| `flood-delays-nothing` | – | – | 4 | 4 | – | – | – | – | – |
| `flood-stays-outside` | – | – | 2 | – | – | – | – | – | – |
