# Checking the promises while the mesh changes

> The checker follows changes of roster, parameters and catalog.

## Problem

The [history checker](history-checker.md) knew one roster, one catalog and six promises. Most of the faults found in the first release
needed a change of catalog or a split that it could not stage or did not judge. The new rules of scoring, the bounded load and the datagram
path each added promises. Its first run with changes, on the old code, measured 7.9 times a provider's plan in one slot.

## Choices

**Verify each head under the charter that it names, and check the chain apart.** A head that names a made-up charter then verifies, and
`terms-follow` breaks. Following handovers as a client does would have needed every head in order, which a recorder that was killed lacks.

**Build the catalog from the served changes.** A version counts only if its root is one that a certified head names. Asking the archive's
own commands for the holders was shorter, but would have judged the product by its own word.

**Archive acts are plain commands.** One act runs any of them, so a new command needs no new act. The archive refuses some in a split, and
those are printed, not failed. `changes-take-force` asks only that what was signed is adopted.

**Count load where it arrives.** Auditors' own counters would have been exact, and blind to the one fault that was found. Arrival is blurred, so:

| counted | result |
|---|---|
| every small read, against 3 times the plan | false alarms from clients, re-run jobs and reads that cross a slot's end (25 for a limit of 24) |
| the same with 10% of slack | rejected unbuilt: a small plan would pass it by chance, and a large one hide a real excess |
| **parts of items only; any stretch of slots, less the reads in the first fifth of its first** | exact for an auditor that keeps the bound. Reads that a split held back count as early. |

**Allow no dispute without liars.** Promise 6 lets a perfect provider be disputed when enough auditors are missing. In a run with no liars, though,
a dispute needs a false silence, and so a hole in the link rule. The lenient rule saw 1 of the 10 providers harmed by the lost handshakes below.

**Upgrade with the clock set back.** A stored mesh has a fixed start, so years later it would owe millions of epochs. `e2e/upgrade` builds the
real program with an overlay on Go's `time.Now`. A seam in the product would have tested other code than users run, and building the old release
needs a history that a checkout may lack. The folders take 1 MB.

## What it found

| fault | how it showed |
|---|---|
| A lost handshake was not sent again within a short time to answer. | `blip-then-split.yaml`: 63 false silences, a perfect provider failed and nine disputed. After the repair, none. |
| A release cleared a loss before it took force, and the lost copies were drawn again. | `losses.yaml`: a provider that had owned up to everything failed, with 24 of 24, the epoch after `repair`. |
| Challenges begun after their slot's end were not charged to the next. | `flap.yaml`: 93 and 95 reads for a plan of 30, in 2 of 2,080 slots. |
| An auditor whose newest verdict was damaged, and which then skipped that epoch, served it damaged until its next start. | `machines.yaml`: `valid-files`. |

One finding stands. A stranger's flood of two auditors in four, on the same five cores, kept them waiting past the link's tolerance of 150 ms. In two of four
flooded epochs about half of the passes were then unverified, so their pay waited. No standing was wrong. [Late auditors](late-auditors.md) has the repair.
The rule excused that until the auditor came to shed a flood, and is strict again.

## Wrong guesses

- Three scenarios seemed to fit on five cores. The providers' proxies stalled, the providers were rightly failed, and the rule for good providers
  excused them all, so such runs passed and showed nothing. The report now warns of that. Ten auditors with 8 providers need about 2.5 cores, and `machines.yaml` more than 5.
- Once a provider's host is overloaded, make-up challenges and contests keep it at three times its plan, so it can stay overloaded for epochs.
- Pulses seemed enough to tell a sound mesh. They miss a split of 300 ms, which breaks the link for two times to answer, and in a 6 s epoch leaves every pass unverified.
- Every unknown line in a farm's log was taken for a misdeed. When farms began to log their peak load, no provider was good any more, and the rule was `untested`.
- A provider that served nobody seemed sure to fail. One whose every copy is known lost is not asked: it stays unverified, and earns nothing.

## The last runs

At `53cf0bb`, 23 scenarios ran once each on eight-core machines, and `machines.yaml` on twelve separate ones. There auditors had 25 to 35 ms added to what they sent, and real power cuts, splits and
clock jumps of 30 days. No rule broke in 22. **Two broke one rule each, and both findings stand.** We changed neither rule.

| scenario | what broke | how |
|---|---|---|
| `datagrams.yaml` | `intact-items-pass`, in 2 of 59 | A provider that drops 30% at random, and fails for it, had one intact copy marked lost. By the times in their logs, three of the four auditors each met three silences in a row on that copy. Each reads every copy about 7 times an epoch here, so chance can do that. Promise 6 does not cover this provider, and the cost is a needless repair. |
| `machines.yaml` | `reachable-are-judged`, in 20 of 330 | Three clocks of nine jumped, which left exactly the six auditors that a link needs. Some of those six then reported two slots as not asked, so that epoch's passes were unverified and their pay waited. No standing was wrong. |

A second run of `machines.yaml` broke the same rule at the same jump, in 34 of 330. In both, auditor 8 was the first of the six to lose reads. We [blamed the staging](late-auditors.md#a-stall-that-looked-like-a-clock-jump), and it broke again without it.

At `94a23d9`, the 25 other scenarios and three shuffles of `long.yaml` ran once each, and broke no rule. That includes `datagrams.yaml`, after the change to the [evidence of loss](evidence-of-loss.md).
100,000 seeds of the audit simulation passed, and a million small ones of the close.
