# Held job pay waits for re-runs of jobs that the verdict draws

**Problem.** The simulation of 300 auditors in `rerun/sim_test.go` showed two wrong answers under rules 4, with a sole holder and inputs of 160 MB.

- An honest provider at 0.2 Mbit/s forfeited its pay in verdict 30. A timer ended its holds, and it gained holds faster than its line could end them.
- A cheat that never sent the last byte of a wrong job's input was paid for two or three epochs. With 99 liars it was paid for dozens. They claimed its right jobs, it served each just in time, and auditors never got to a wrong one.

So a timer decided in place of evidence, and the accusers chose the evidence.

## The rule, from rules 5 on

1. Time ends no hold. Pay is freed by re-runs, and forfeited by a conviction or when the archive gives up an input that its holder lost.
2. A hold now only delays pay, so auditors can be quick. They wait a fifth of an epoch, and count the wait of claims further back in the line too. It still takes more than `f` of them.
3. While pay is held, auditors confirm no more claims of unserved inputs. Each verdict draws twice from all jobs whose pay is held, and holds those hits that are new.

The draw is reservoir sampling that keeps every pick. Suppose that `w` wrong results join `N` held jobs. One draw misses them with chance `N/(N+w)`, so the pay to be expected stays `N`, whenever the cheat chooses to stop. With two draws it falls.
After `t` epochs of steady jobs there have been about `2 ln t + 1` holds, while any line ends holds at a steady rate. No format changed, so the verifier and the history checker did not either.

## Results

All are simulated. The table gives the epochs for which a cheat with 20 jobs an epoch is paid, as the mean of 30 seeds. With liars, half of its results are right, and the liars claim all of those.

| | no liars, 10 Mbit/s | liars, 2 Mbit/s | liars, 10 Mbit/s |
|---|---|---|---|
| the whole rule | 0.33 | 0 | 0.5 |
| with the old wait of four fifths of an epoch | 1.7 | 1.0 | 1.8 |
| without the draw; 12 of 90 runs were cut off at 12 epochs | 0.33 | 7.5 | 2.4 |
| a cheat that serves its inputs, and is barred | 0.2 | 0 | 0.1 |

The worst run paid five epochs: every draw hit a right job. Without liars the worst paid two, as it did for a cheat that serves. Counting the wait of the whole line was not measured by itself.

The honest provider at 0.2 Mbit/s was paid in full in eight seeds of eight, after 22 to 62 epochs, while its jobs went on.

| what we got wrong at first | what we did |
|---|---|
| We expected that provider to be paid within two days. In three seeds its pay waited 40, over 70 and over 70 epochs, because several fetchers shared its line. | Later fetchers rest once an input has taken an epoch. The same seeds then waited 26, 43 and 62. |
| With the shorter wait, every sample of a swamped holder became a claim. The scenario with 360 jobs an epoch took 110 s to simulate, against 9 s before. | While pay is held, only a refusal or the epoch's one urgent sample makes a claim. With a cheaper comparison of claims too, it takes 27 s. |
| A draw can hit a job whose module no auditor has, or that its provider never signed. Such a hold would never end. | Auditors free it, as they do a job that gives no result. |

## Rejected, by argument

- **Hold pay on one auditor's open claim.** That is a slot or two sooner. But 99 liars could hold 990 providers an epoch, which is more than auditors can re-run.
- **Re-run a drawn job of every provider in every epoch.** More than `f` auditors must run each, so each would run thousands.
- **Pay all jobs four epochs late.** This would take back a cheat's first epochs too. It delays every honest provider, and needs a new row format that frees pay epoch by epoch.
- **Forfeit if no byte comes for a day.** A cheat sends a byte, and an honest provider has an outage.

## What it costs

- A holder that cannot send an input in a fifth of an epoch is held more often. At 2 Mbit/s with 360 jobs an epoch, auditors run 290 of its jobs an epoch in all, against about 120. Its pay waits up to 5 epochs. Thousands of such holders at once were not simulated.
- Liars' claims can keep a line of 2 Mbit/s busy enough for that, and so delay its pay by up to 12 epochs.
- A cheat that never serves is never barred, and its holds stay in the verdict. Auditors fetch holds that are over a day old last.
- The draw's seed is a hash of the epoch's batches. A lying proposer can try several input sets. The mesh has no unbiased beacon. Superseded by [bug-liar-steers-job-draw.md](../bugs/jobs/liar-steers-job-draw.md).
