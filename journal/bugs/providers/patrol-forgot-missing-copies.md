# Reads for bulletins met missing copies, and forgot them

**Problem.** A stock server lost 600 of 1,500 copies, in a mesh of four real auditors. Of the copies that it answered 404 for in three epochs, 122 of 304 were not marked lost two verdicts later.
Before there were bulletins, that was 0 of 133.

**Wrong guesses** were the screening of claims and the deal. Marking had not slowed: five verdicts marked 238 copies, against 232 before.

**Cause.** A run ends at its first failure, and a sweep pauses while claims wait. So auditors used to meet only as many missing copies as they could mark.
An ended run now goes on with a patrol read in each slot. Bad data in such a read, or in a trial's, led to no claim.

**Fix.** The auditor queues that range with the reports of damage. So it is tested with room that rechecks leave, and claimed if it is lost.
Nothing is queued while the provider has as many open claims as an epoch can decide.

Simulated in virtual time with 7 auditors and one provider of 1,500 copies, as sums of 8 runs. *Late* copies were met in the first three epochs, and are not marked by verdict 5.

| runs | copies lost | late: without trials | with trials | with the fix | marked: without trials | with trials | with the fix |
|---|---|---|---|---|---|---|---|
| 1 | 30 | 0 of 45 | 2 of 50 | 0 of 49 | 65 | 69 | 68 |
| 1 | 90 | 0 of 132 | 19 of 161 | 8 of 158 | 189 | 192 | 198 |
| 1 | 600 | 28 of 252 | 693 of 927 | 696 of 922 | 267 | 255 | 250 |
| 7 | 90 | 0 of 608 | 0 of 627 | 0 of 632 | 719 | 720 | 720 |
| 7 | 600 | 0 of 1,284 | 1,486 of 3,233 | 1,431 of 3,264 | 2,077 | 2,081 | 2,180 |

The fix added at most 4% to the provider's reads. No intact copy was marked.

**What remained,** and was [mended later](../auditing/large-loss-marked-late.md). In a large loss, auditors meet more missing copies than votes can mark. The verdict then makes all of that provider's copies suspect.
On the real processes above it did so from the first verdict on, where the earlier program had at most 7 suspect copies.

| option, not built | why |
|---|---|
| Let the patrol read only copies that were served before | No copy would count as late, but only because fewer are found. None would be marked sooner. |
| Follow up as after a challenge | Follow-ups go ahead of rechecks, and in a large loss the rechecks set the pace. |
| Allow more claims in an epoch | It changes the rules, and the cap on load would still limit the votes. |
