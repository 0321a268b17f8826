# A provider sees to its own pay for jobs

## Problem

Under rules 6 a job's record was safe only with the three auditors that its client chose. Six known bugs came from that, or lay beside it:

| bug | under rules 7 |
|---|---|
| A record was lost if its three auditors lied or were cut off for 34 epochs | narrowed: the provider repeats it |
| A removed client's late record was lost if one or two of them stayed off | narrowed: any one auditor will do, for two epochs |
| A removed key and two liars could backdate records for 34 epochs | nothing counts after those two epochs |
| A new payee was paid for earlier jobs that were counted late | fixed |
| A held job was paid unjudged once the auditors had lost its module | fixed |
| Liars could tell a cheat which held jobs would be drawn | fixed |

## Repeats

The client hands the record in as before, and then gives it to the provider. The provider repeats it in each epoch to three auditors that the job and the epoch fix, until a verdict counts it.
With a third of the auditors lying, all three lie in one epoch of 27, by calculation.

| option, by argument | why not |
|---|---|
| Only the provider hands the record in | A cheat hands in only its right results, so no wrong one is re-run. For the same reason the client's reminders stay. |
| The provider stops at a receipt for the batch | A liar gets the receipt and then forks, which voids the batch. |
| The provider chooses its auditors | It could fill one auditor's room. Repeats also go only in spare room. |
| The provider believes an auditor that says "counted" | Three liars could stop it. |
| The provider downloads the list of paid jobs | That is 5.9 MB at full scale, for each of up to 21,000 providers an hour (calculated). |

So a verdict lists its counted jobs by provider, which adds about 0.4 MB at full scale (calculated), and a provider with a record open asks for one small proof an epoch.
A job costs one more request and one more synced file.

## Removed clients

A removal stops new jobs when it takes force. The verdict keeps the key for two more epochs, which are those in which auditors have room reserved for late records.
We first meant the archive to sign two changes, one to stop the jobs and one to remove the key. That needs the root key twice, and someone to come back for the second. It would not cover a key that is replaced.

The price is that the removed key and one liar can still have records paid in those two epochs, where rules 6 asked for two liars or more. The key could sign any record for the two epochs before, so a removal in effect takes four epochs.

## Payees

We first meant the provider to name its payee in the signed result. A thief with the key could then name itself, and skip `--approve-payees`. To refuse that, the verdict needs the recent payees, and with those the name in the record says nothing new.
So a job pays the payee of the epoch that provider and client have both signed. The verdict keeps each replaced payee for 34 epochs, with its part of the share. Records do not grow, and jobs of the first format are covered too.

## Modules

The provider keeps each module, and serves it. A module that nobody serves holds the job, as an input does. An honest provider can always end that hold, even if its client was killed before any auditor had the module.
One that has lost the module says so with its signature, over the asker's nonce so that a relay cannot replay it. It then forfeits the held pay, and gets jobs again.
A cheat can end a hold in that way without a conviction, but only if no auditor has the module, and it loses all that was held.

Auditors list such missing modules, and missing inputs, in a field of the batch. Rules 6 said "missing" with the bit of a vote that means silence.

## The draw of held jobs

Liars know their own seeds, and [hashing more seeds together](../bugs/jobs/liars-foretell-job-draw.md) gave them more results to choose from. A draw by the archive's key would stop all held pay while its service is down, and was not built.
Hashing in the last verdict's root would let the liar who signs last try many roots.

The client's countersignature is already in each record. Nobody else can compute it, and it comes only after the provider has signed its result. So a job's lot is now a hash of that and of a seed.
Picking the lowest lot would not do: a cheat that knows the seeds sees each lot before its next job, and could start to cheat once a right result had a very low one. So each job is hit on its own, with a chance of one in all that wait.
That alone would free a batch of wrong results one time in eight, so one job is drawn anyway if none is hit and most are new.

Simulated with 16 auditors, of which five lie:

| | rules 6 | rules 7 | limit |
|---|---|---|---|
| liars foretell the draw, when they own both seeds | over 10% | 2 of 252 | |
| they keep batches back: pay is freed with 1, 5 and 9 of 10 results wrong | 86%, 31%, 1% | 84%, 39%, 7% | 90%, 50%, 10% |
| holds in 20 epochs of 10 jobs | at most 8 | 7.4 | 8 |

**What is left.** A cheat that knows both seeds can wait until a right result is sure to be drawn, and then cheat on the rest. In the simulation it was paid for 2.7% more jobs than it did.
That needs a verdict in which liars own every draw, at the start of a hold, and the auditors' ordinary samples go on meanwhile. A client that helps the cheat can choose its signatures, but it could as well order jobs that take no work.
