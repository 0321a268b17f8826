# Who gets a pause when there are too few

## The problem

With 26 of 48 real daemons cheating, some borrowers were not caught in 40 gaps. The guess was that the daemons' allowance of pauses starved the trials.

A trace of every test showed where the pauses went. After 217 s on stripes of 2 of 8, a plain borrower had had 12 pauses and an honest provider 10. A trial should get 16 for each of a screening.
The service may pause only a small share of the mesh's copies at once, which there was three pauses in ten seconds. It gave each free place to whoever it came to first, starting from a random provider.
So everybody was overdue all the time, and a trial was no quicker than a screening. A provider that borrows half of its items needs about 30 tests, and got 23 in the whole run.

The trace and the code showed three more causes.

| what was seen | why |
|---|---|
| A borrower that went dark in each test failed 18 pauses in a row, and had a score of 92, where 240 leads to a penalty. | Going dark failed it with the auditors for that epoch, so most failures were dropped. It was paid for the epochs with no test. |
| On whole copies a newcomer that borrowed got one pause in the whole run, and passed it. | Repair gave most new copies to the one daemon behind a relay, whose allowance others then used up. And its relay acknowledged each pause without passing it on, while the service sent an order along a second way only if the first was silent. |
| A provider that refused only lone downloads stayed at half of the line. | On stripes, rebuilds read from it so often that half of its screenings were not lone. It needed 40 screenings, and got about that many. |

## What was built

- **A pure planner,** `inspector/pauses`. It sorts the providers that are due by their wait times their urgency: 16 on trial, 4 once it is stopped, and 1 for a screening. The simulation runs the same planner.
- **A silent provider is only knocked at.** That pauses nobody, so its trial runs at full pace. On stripes it was stopped by epoch 18, and before in none of 60.
- **A copy that fails is tested again,** once another has passed. A pass then counts for nothing, and a failure never convicts. So the calculated rate of wrong convictions does not change.
- **Eleven dodged pauses in a row stop a provider,** whatever the auditors said of those epochs. Six stop one that has never had a run of passes.
- **A pause goes along all ways at once.**
- **Two failed screenings of downloads make the next ones come every 2 to 4 minutes,** and nine lead to a stop, not 13. That costs a disk that stalls a tenth of the time 6 stops a year, and not 2. With three and 13, the provider that refuses only lone downloads outlasted one run on stripes, with a score of 133 of 140.

## What each change gained

Simulated: 48 providers on 2 of 8, a gap of 12 s, 2 s to answer, and twelve cheats at once. The figure is how many of 100 runs missed one that borrows 45% of its items, in 60 epochs.

| copies paused at once | weight of a trial | repeats | an item may be ahead by | missed |
|---|---|---|---|---|
| a twentieth | 1 | 0 | 0 | 97, and other cheats 9 times |
| a twentieth | 16 | 0 | 0 | 80, and no other cheat |
| a fifteenth | 16 | 0 | 0 | 54 |
| a fifteenth | 16 | 2 | 0 | 36 |
| a twentieth | 16 | 2 | 3 pauses | 30 |
| a fifteenth | 16 | 2 | 3 | 22 |
| **a fifteenth** | **16** | **3** | **3** | **15** |
| a fifteenth | 8; 4 | 3 | 3 | 16; 18 |
| a fifteenth | 8 | 6 | 3 | 14 |
| a twelfth | 8 | 3 | 3 | 13 |

A provider has twelve shards there, and in one run of eight it borrows three or fewer of them, which is about what is left. At full scale the limits hardly bind: with a quarter of 40,000 cheating, the times are those with 1%.

## Options that lost

| option | why |
|---|---|
| handing over each subject's result as soon as it is known | 12.5 runs in 100 missed, against 15, for a second way of reporting results. Tried only in the simulation. |
| counting a repeat's failure as proof, and its pass as nothing | By calculation the worst honest provider is then convicted 80 times as often. |
| counting a repeat as any other test | A cheat that fetches each item that it has failed could then borrow 26% of them, and not 21%. |
| pausing several items of one provider together | It needs as many places as separate tests, and gives less evidence for each. Not built. |
| a gateway that obeys pauses | Readers of cached files would wait, and anybody else's cache would not obey. A cache saves a borrower at most its own size. Not built. |

## Three smaller decisions

**Stalls.** A borrower of a tenth served chunks up to the first that it lacked, and then nothing. That counted as a slow disk. A slow disk keeps serving, so silence for the last one and a half times to answer now weighs as a missing copy.
Real daemons with reads of 1 to 4.5 s never showed it. The cheat's answer is to serve a chunk every 5 s, which leaves it 7%.

**Trickling.** Any download over 4 kB/s passed, so hiding a limit paid better than stating it. An honest uplink is full for some hours, and a trickler's always. So a provider whose downloads have nearly all been slow for half a day is paid as if it had stated that rate.
In the model an uplink that is full for three hours a day loses about 0.2% of its pay by that.

**Traffic.** The old simulation gave 12.7 GB a month for a disk that stalls a tenth of the time, and left out that one download in eight was three times as long.

| step | that provider | an ordinary one |
|---|---|---|
| trials ask for 256 KiB, and one download in eight is twice as long | 11.1 GB | 8.5 GB |
| and downloads are short while a provider is over a budget | 9.2 GB | 8.5 GB |

Shorter screenings for everybody would have been simpler. But a client's first request is 1 MiB, so a provider could have served the tests and refused the clients.

## Wrong guesses

- The daemons' own allowance was not the limit on stripes. The service's limit on paused copies was.
- Repeats at first gained little. The item that had failed then had to rest for minutes, so the fresh draws fell on the items that the cheat kept.
- Where one daemon holds nearly everything and must rest, a trial drew again, and so tested mostly the items that this daemon lacks. That first seemed a harmless bias. But those were the items with no honest holder, which the borrower had to keep.
  It failed 7 of about 50 fresh copies in one run, and was not caught. A provider with a mixed record now waits for the copy that comes up. In a test of the planner alone, one that borrowed half had passed 1,751 and failed 85 without that.
- With all of that, a run on whole copies still missed the newcomer that borrowed. The guess was that other suspects took the relayed daemon's allowance, so holders were reserved for whoever waited. A test of that showed no gain, 95 pauses against 97, and it was dropped.
  By its pay and the trace, the newcomer had only one or two items, and each may be paused for a tenth of the time. It failed 14 of its 15 pauses, and auditors failed it for the epochs of five. Hence the lower bar for newcomers.
- The planner checked the allowance of every holder but the one that the pause was for. With other subjects that one gets an order too. A test against real daemons' caps found it at the 582nd order.
- Convictions over the daily limit simply waited. With 5% of 10,000 cheating, 38% of those with holes still had full pay after a day, while the larger allowance for stops lay unused. They are now stopped meanwhile, and all were unlisted in three hours.
