# Steady jobs on a slow sole holder swamp its line with re-runs

**Superseded by [job-inputs.md](../../decisions/job-inputs.md),** which closes what is open below. The turns and their tests are gone.

**Fixed for up to 16 auditors, and otherwise open. Found by** an independent check of a recorded load, by a model.

**How it showed.** The only holder of 3 MiB items served 100 KB a second, and took a job a second. Epochs were 90 s. As a cheat it was neither held nor barred in 19 verdicts. As an honest provider, in one run of two, it was held and never freed.

**Cause.** Its samples needed three times what its line had. In a real run, each auditor always had a fetch or two under way, so they ran out of time, after 93 s, one after another. Nobody found a wrong result. Each claim of an unserved input named another job, and needed two more such tries from each voter, behind its own retries, within four epochs. An earlier simulation missed the cheat's half; one whose readers share the line equally shows it.

**Fix.** An auditor that meets a slow input re-runs that provider's jobs only in its own turn, by its seat and the clock. A turn is a re-run's patience, so the line feeds one at a time. Claims go first, then slow or held jobs and the newest samples by turns. An input that is slow in the auditor's own turn is unserved at once. The turns end when an input comes fast enough for all to have read it together, and the samples that waited then run.
On real processes the cheat was barred by its third verdict with jobs.

**Tried, and failed.** In a simulation with seven auditors:

| idea | result |
|---|---|
| pause a provider's samples for a random time, and count slow tries for each provider | Retries and claims swamped the line by themselves. No cheat was barred, and honest providers lost more. |
| shorten turns, so that all auditors have one in a claim's lifetime | Turns overlapped, and an honest provider whose input took 45 s forfeited its pay. |
| a turn of the job's patience, which is less than a re-run's | The same, for an input that took 85 s. |

**Cost.** While they take turns, the mesh re-runs that provider's jobs one at a time, so it samples fewer than `rerun_percent`. A cheat can bring that about by serving slowly. It delays a conviction by up to a round of turns: 6 minutes for four auditors, and 24 for sixteen. With epochs of a few minutes, a sample can expire before its turn.

**Still open.** There are no turns with over 16 auditors, where each would have too few to vote on every claim, or if `f`+1 turns are longer than three epochs. Turns are also for one provider's jobs, so they do not ration a line that several providers' jobs read from.

**Tests.** `TestACheatWhoseLineSteadyJobsSwampIsBarred`, `TestSteadyJobsOnANarrowLineCostAnHonestProviderNoPay`, `TestSteadyJobsWhoseInputsAlwaysDripAreHeld` and `TestStallingEachAuditorOnceSparesNoJobItsSample`. What is open is `TestKnownBugWithoutTurnsSteadyJobsForfeitAnHonestProvidersPayAndShieldACheat`.

**Also open.** A test of the fix, by a model, stalled one download for 15 s. All that provider's re-runs then waited for turns, so with epochs of 60 s it was barred two or three epochs later, after up to 63 wrong results were paid.
Letting far smaller inputs skip the turns was not tried. The fix stays, since a steadily slow cheat was never barred before. `TestKnownBugOneSlowInputMakesAProvidersSmallJobsWaitForTurns` shows the cause.
