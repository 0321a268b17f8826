# One runner, and one judge

> meshlab runs every scenario, and the checker judges every run.

## Problem

`meshlab` and the history checker's rig each had a scenario format, a supervisor, faults and a grader. They had drifted. A change of the
rules needed both graders changed, and one was then weakened without the other. `flood`, `lose` and an old disk each meant two things.
Only meshlab had liars and scale, and only the rig had the shipped program in every part, a real network and 49 rules.

## Options

| option | why not, or what it cost |
|---|---|
| Drop the rig, and simulate everything | loses real daemons, client commands, the archive's acts and the kernel's packet loss |
| Drop the simulated parties | no liars, since no lying code ships, and no 40,000 providers |
| meshlab calls the checker as a program | keeps two modules, but a `meshlab` built alone could no longer grade |
| The main module requires the checker's | needs a `replace` line, which users of `client` do not inherit |
| **One module, with a test of imports; one runner with two kinds of scenario** | two more libraries in `go.mod`, which `auditmesh` does not link |

A module's border did no more than the test does. The test also keeps the product's own libraries out, apart from `golang.org/x` and CPU detection.

The kinds still differ where the mechanism is the point. A simulated partition is a seam in the dialer, which needs no namespaces for 300 auditors, and a real one
is a routing rule. A simulated disk fails writes, and a real one fills. Kills, pauses, starvation, spoiled disks and dropped reads are written once, so simulated runs gained
`starve`, `damaged_disk`, lists of numbers and acts that come and go.

**What the judge gets from a simulated run.** Watching every auditor and running client commands would have changed each scenario's load, so that
stays a choice, `--watch`. By default the witness fetches each epoch's files once and keeps the judge's abstract, and the judge reads the other processes' logs.
The witness's own count of the input set is gone. It had one thing that the judge lacked, epochs with batches under several catalog versions, so the judge
now matches those provider by provider. How another version numbers its runs is the one fact that it takes from the product.

## Where the grader's checks went

| check | rule |
|---|---|
| honest auditors, clients and the witness have one root | `one-root`, now also in real runs |
| every author's receipts are included | `acknowledged-included`; up to 50 auditors, the receipts are now verified |
| the witness recomputes every epoch; no client is misled | `recomputes`, `clients-right` |
| a tenth of honest challenges failed, or half logged as refused | `bad-providers-fail`, for any choice of liars |
| ordinary reads refused for two epochs | `datagrams-hide-nothing` |
| no client goes back; clients and survivors reach the end | `clients-never-back`, `clients-keep-verdict`, `in-order` |
| good providers, intact copies, right jobs, too few reports | `good-providers-pass`, `intact-items-pass`, `right-jobs-pass`, `few-harm-nobody` |

Where the two disagreed, the stricter stayed. The grader excused a provider for refusals in the last two slots of the epoch before, and the checker did not.
The checker let any lost copy excuse all of a simulated provider's copies, and the grader did not. Every simulated run now also has its rows, pay and coverage derived afresh.

## Who is missing

Promise 6 lets a good provider be disputed if liars and missing auditors exceed `f`. Both judges called an auditor missing if it was one challenge short, and the checker
could count a liar twice. With `f` liars, nearly any dispute was excused.

Scoring disbelieves `f` auditors, so `f + 1` honest ones are left against `f` liars, each of which can fail a run once. If those honest ones made nine-tenths of ten challenges a run, there are
`9(f + 1)` passes for `f` failures, which is under a tenth. So an auditor is missing for a provider only below nine-tenths. It is the line that a verified pass already uses.

## Checks of the merge

- The 23 real scenarios were parsed by the old code and the new, plain and with five seeds of random faults, at two speeds. All 276 cases and their 2,294 acts agree.
  An `until` far past the last epoch was dropped, since the runner waits for the last act.
- A run with generated outcomes, a partition and an epoch under two plans gave the same `observations` in all four epochs with either count.
- With 300 auditors and 40,000 providers, the judge's count takes about 5 s of one core and 1 GB an epoch, on made-up batches in which every challenge passes.
- 24 random simulated runs with liars, pauses, splits and changes, starved of processor time, broke no rule. So the rules that are new to such runs raised no false alarm there.

## Faults that the record did not show

**A stall of the whole host.** We froze all of a run's processes for 300 ms about every 10 s, or twice that in a run at half speed. `reachable-are-judged` then broke in `minute.yaml` and `changes.yaml`,
in 20 of 57 cases and 17 of 38. No standing was wrong. An auditor that is late by more than its link's tolerance must void those reads, and with
epochs of 6 s that leaves passes unverified. The judge took those auditors for sound, since pulses miss anything under a second. Each recorder now times its own stalls, and
that rule counts no auditor whose machine stood still for longer than the tolerance. A wider allowance for unverified passes would have hidden real faults on quiet machines too.

**Auditors that have their peers and no provider.** In `providers-return-late.yaml` their reads count, so the providers must be failed, and are disputed. `good-providers-pass` allowed
no dispute without liars. It now allows one, and never a proven failure, where the pulses of more than `f` auditors show a link's worth of peers and not that provider's machine.

## A wrong guess

We expected to lose about a tenth of the code. It grew instead, from 10,544 lines to about 10,770 at the merge, of which about 90 follow new scoring rules.
The two supervisors and graders were a small part of each tool. Most is the parties themselves, which were never alike, and reading one tool's logs into the other's record costs
nearly what the grader did.
