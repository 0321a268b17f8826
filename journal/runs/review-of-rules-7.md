# Reviewing where rules 7 left their design

> The change to standing is sound. Two rules of pay are not, a daemon's missing copy is found too slowly, and an emptied daemon can be left idle.

A model that wrote none of rules 7 read each departure from the reviewed design against the code and the promises, at `5e5329f0`. Each line says what was run.

## Disputing a failure that needs cut-off auditors' reads: sound

The design kept standing as under rules 6. As built, a failure is also disputed if the auditors that were not cut off would not fail the provider by themselves.

- **Promise 4 holds.** The rule sets only the flag `disputed`. The row still says failed.
- **Liars cannot spare a friend with it.** If they get themselves cut off, their passes are left out, and rule 1 then disbelieves the `f` most favourable honest auditors, which is harsher.
- **A provider gains little.** It is spared only if the other auditors alone would pass it. It could then have passed by serving everybody alike.

We scored the same reports under rules 6 and 7, for 150 seeds with 31 auditors and 12 providers. Ten liars covered or slandered, and 0 to 20 honest auditors met only silence. Some auditor was cut off in 95 of the epochs.

| of 1,800 rows | |
|---|---|
| have another standing, or are disputed only under rules 6 | 0 |
| are disputed only under rules 7 | 46 |
| of those, drop 2 to 8% of reads | 45 |
| of those, drop 12% | 1, which by luck failed under 10% of the other honest auditors' challenges |
| of those, failed 10% or more of those challenges | 0 |

Such a row earned at most 5.9 points more than the share that its provider serves on average. Under both rules, 24 rows of perfect providers failed undisputed.
In the two such epochs that we looked at, liars and blocked auditors were 27 and 30 of the 31, which is the stated limit on firewalls.

## The other departures

| departure | finding | why |
|---|---|---|
| An unverified row needs reports from over half of the auditors | **unsound** | See below. |
| The mean counts the reads of unseen slots | sound, by reading | Each had a proven link, and the trimming is the same. `rewards` pays for those slots too, so an outage there should count. |
| Open claims help to begin a large loss | sound, by reading | Only accusers beyond `f` count, each with a copy of its own, and one loss must be confirmed. It makes copies suspect and fails none. In the attack table no perfect provider's copies all became suspect. |
| Votes restore a lost copy of up to 16 KiB | sound, by reading | More than `f` voters read all of it, which is as good as the archive's read. |
| Patience resets after 18 net passes, and not 18 in a row | sound, by reading | That takes at least 18 passes with the copy served. A provider that sleeps at night could never have 18 in a row. |
| A job pays the payee of its epoch | sound, by reading | Provider and client both sign the epoch, and a stolen key cannot name a payee. |
| One liar can backdate a removed client's records for two epochs | sound, and weaker | It needs the removed key too, which could sign any record two epochs earlier. Only the budget for jobs is at stake. Rules 6 allowed 34 epochs with two liars. |
| Test meshes need no relay, and `publish` refuses until `--withdraw` | sound, by reading | The first affects no real mesh. The second is a question that a script can answer too. |
| The root key is derived from the phrase | sound, by reading | The phrase has 160 random bits. |
| The upgrade issues an operator's key | sound, and weaker | By default the service then holds a key that can drop items. The root can undo that for a week. |
| An undo is up to three changes | sound, by reading | The first ones are never due, so a verdict adopts all or none. |

### Liars can take all of a perfect provider's pay

Let 51 honest auditors of 300 be down. The 99 liars report on nine-tenths of the runs, so they have no break and every slot is seen. The other providers have 150 reporters and no accuser, and earn nothing.
That is against promise 6. We scored it with 4, 31 and 300 auditors. For that epoch and a calm one, such a provider got 40 and its twin 80. Rules 6 paid both 80.

The limit was added because one honest report of four could earn pay. Paying the `f`+1-th highest share, when at most half report, never pays more than some honest auditor saw.
In a trial that paid 80 in all three meshes. It failed the two checks that demand the limit: one test of pay, and the audit simulation's rule at one seed.

### A leaver loses the unseen epochs that it served

This follows the design. `rewards` spreads unseen slots over its whole range, by what each provider earned in the seen ones. So those who stay are paid for the unseen time of those who left.
On a real mesh, a perfect provider served through a split of four epochs and then left. For ten epochs it got 111 of 1,000, where its six whole epochs earn 172. A second run gave 132 for 158.
Spreading each unseen slot by the bytes of its own verdict would mend it. That was not built.

## A daemon's missing copy is found slowly

From rules 7 on, a daemon's refusal of a challenge counts as silence, so that it proves no loss. But an auditor claims bad data at once, and follows up silence with three reads and their controls, after the slot has closed.
On a real mesh of four auditors, a daemon lost one copy of about 20, with 8 to 12% of its bytes:

| auditors | daemon | failed challenges, in 28 runs | the provider failed that epoch |
|---|---|---|---|
| `581b1067` | `581b1067`, with no genesis | 5 to 7 | 0 of 9 times |
| rules 7 | `581b1067`, with no genesis | 6 | 0 of 1 |
| rules 7 | today's, with no genesis | 7 to 17 | **6 of 10** |
| rules 7 | today's, which makes a statement | 3 to 7 | 0 of 3 |

So the cause appears to be the daemon's answer, and not the scoring. A new daemon also makes no statement under rules 6, which is every daemon during an upgrade.
With a liar that claims the loss and then forks, the copy was marked two verdicts late in three runs of three. With the earlier daemon it was one, as the manual says.
Auditors could take a prompt refusal for bad data when they choose how fast to test it, and still vote only that the copy is unavailable. That was not built.

## An emptied daemon that is never failed gets no copies

A daemon that comes back with an empty store can say so before a verdict fails it. Auditors then have nothing to ask, and its pass lapses to `unproven`. The archive gives such a provider no copies, and refills only failed ones.
On a real mesh with the service running, it had no file and no pay ten epochs later, in two runs of two. One that was failed first was passing and paid again by then.

## The attack table's two misses

`meshlab attacks --seed 1` gave both again. We then logged every claim, vote and follow-up about the three copies.

**One lost copy in 1,392, and one in 1,369, is marked late.** In both cases the first challenge to meet it was of a run that had already ended, and it met silence. Such a challenge bears only on pay, and nobody follows it up.
The table counts it as a hit all the same. Both copies were marked in the fourth verdict, and their providers' copies were all suspect in the third. Rules 6 make no such challenge, so their misses at other seeds have another cause, which we did not trace.

**One intact copy was marked, in 20,972 claims.** It was marked *unavailable*, and not lost as the table's row says. Its provider had begun to drop half of its reads 15 slots before, and failed that epoch anyway.
The 99 liars and 23 honest auditors confirmed the claim, where 120 are needed. That is not against promise 6, which covers providers that answer every read. It is the limit that `TestLimitLiarsCanMakeACopyUnavailableAsItsProviderBeginsToDropReads` states.
