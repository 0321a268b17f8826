# Job inputs go to disk first, and pass between auditors

**Superseded in part by [job-pay-waits.md](job-pay-waits.md),** for holds under rules 5.

**Problem.** A re-run streamed its input into the running job, under one deadline. So a timeout could not tell a slow line from a slow job or a cheat, an unfinished download was thrown away,
and each claim sent every voter to the same holder. At 300 auditors a conviction takes 100 downloads: 16 GB for an input of 160 MB, or 3.6 hours of a 10 Mbit/s uplink, by calculation.
Three schedulers had grown around this, and the last, a rota, was switched off above 16 auditors. Tests showed an honest provider forfeiting its pay, a cheat that was never held, and a held job that was never freed.

**Design.** Package `rerun` is a pure machine with one queue, and a state for each job. It fetches to disk, resumably, and runs later. Auditors serve whole inputs in a stock provider's layout,
so the usual download verifies each group, resumes, and races past a peer that drips. The verdict's rules and the signed formats are unchanged. [The manual](../../docs/concepts/jobs.md#re-runs) lists the rules.

## What was tried

The simulation is `rerun/sim_test.go`: 300 auditors, of which the honest ones are real machines; inputs of 160 MB; a sole holder; lines shared equally; and a model of the verdict.
Its 99 liars claim falsely, vote against the truth, and drip what they are asked for. `-seeds` and `-design` repeat these figures. The tests with seven auditors in package `audit` use the real verdict.

| step | result |
|---|---|
| Resuming alone, with every voter at the holder (`-design no-peers`) | In four runs of four, at 2 and 10 Mbit/s, no auditor had a whole input after six epochs. The cheat was held, and never barred. |
| Peers too, but every voter also asks the holder (`-design all-ask-holder`) | A cheat is barred as soon as with the final design. But an honest provider at 2 Mbit/s forfeits its pay, both under liars' claims and when samples swamp it: 200 readers share the line, and none finishes. |
| Few auditors ask the holder, for one job at a time | With seven auditors and a line that carries 1.5 inputs an epoch, liars that claimed one job an epoch still made an honest provider forfeit. A hold began in each epoch, and took longer than that to end. |
| While a held input is awaited, other jobs move in one epoch of four | That test passes. The epochs are drawn from the verdict: on a fixed cycle, a cheat would know which of its jobs can never be held. |
| A claim with enough votes stays first until the verdict | After an outage of three epochs with liars, the most holds at once fell from 58 to 3. |
| Claims in an order that the verdict draws | Chosen by argument. In order of age, liars could keep right jobs at the front for good. |
| Samples wait whenever a claim is open | Wrong. Liars' claims cut the sampling to one job an epoch, and in one seed of three a cheat was not barred in six epochs. |
| Samples wait only once a claimed input is slow | That cheat is barred by its first verdict in ten seeds of ten. |
| Other jobs rest until the pay is freed, and not only until the held input has come | Pay is freed only by a second verdict without a hold. A swamped holder never forfeited, but under steady jobs its pay had waited for 35 epochs of 36. It now waits for 4 to 8. The first test had only looked for forfeits. |

## Results

| simulated, at 300 auditors | seeds | outcome |
|---|---|---|
| a cheat at 10 Mbit/s, 20 jobs an epoch | 10 | barred by verdict 1 to 3 |
| at 2 Mbit/s, with liars | 10 | by verdict 1 to 4 |
| with 360 jobs an epoch, whose samples need nine times its line | 10 | by verdict 2 or 3 |
| a cheat that keeps back the last byte | 4 | held from verdict 3 or 4, and forfeits |
| the same with half of its results right, which liars claim unserved | 2 | first held by verdict 4 and 12. It forfeits at 29 and 69, and in the second run is paid for much of the time before. |
| an honest provider at 10 Mbit/s | 2 | never held in 36 epochs |
| at 2 Mbit/s, with liars or after an outage | 6 | never forfeits; its pay waits for up to 14 epochs |
| at 2 Mbit/s with 360 jobs an epoch | 4 | never forfeits; its pay waits for up to 8 epochs |

On real processes, 19 auditors had epochs of 45 s and sampled every job. The only holder sent 100 KB a second, and took ten jobs an epoch on inputs of 1.5 MB, so its samples needed about five times its line.
Each was run once, on a busy machine, and before the last row of the first table.

| | `840c2e0` | this design |
|---|---|---|
| a cheat | paid for four verdicts, then held; not barred in eight | paid for one verdict, then held; barred by the fifth |
| an honest provider | never held in 13 verdicts, and paid at once | held from the second verdict. All 139 jobs were paid by the 20th, with no forfeit. |

## The objections

- **Auditors hold content.** It is bounded, expires after eight epochs, and is sent at a bounded rate. Items are public to whoever knows their IDs, as at a provider.
- **Liars claim a right job wrong, and serve nothing.** Fetching only from auditors would free a cheat whose accuser has crashed. Instead a few ask the holder, as for any claim, and the liar is then discredited.
- **An honest accuser's line is slow.** Each auditor asks eight random peers, so about eight read from the first, and then 64 from those. A cap on readers was rejected, since liars would take the places.
- **A true claim of an unserved input sends all voters to the holder.** They read only its first bytes, which shows an outright refusal. The second row of the first table shows what the plain way costs.
- **Samples alone exceed the line.** They are dropped when too old, and accuse nobody unless one was first in line for most of an epoch. The daemon could refuse jobs by the bytes that it owes, but it knows neither its line nor which jobs are sampled, so that was not built.
- **Overloaded auditors free a wrong result.** One votes so only after three runs, a slot apart, and serves the input meanwhile. More than `f` that finish it convict the provider first.

## What it costs

- A holder whose samples exceed its line is held again and again, and so is paid late. The old design left such a holder alone more often, whether it was honest or not. Each such job is then run by about half of the auditors.
- A cheat that drips is paid for two or three epochs before its first hold. One that refuses is held in the first. With `f` liars who claim all its right jobs, it can take dozens of epochs until a wrong one is held.
- Auditors that fetch from the holder together do not share their progress, so much of the line is wasted. Serving the first part of an input would mend that, but a part cannot be verified without the tree, which daemons do not serve.
