# Auditing makes way for a slow close

**The pause in reads was removed,** since it showed no gain and could delay a suspension by 5 s. It is kept as `experiments/yield/leave-out.patch`. The other two changes stay. [A later entry](../runs/tracing-the-close.md) traces the close.

## Problem

300 auditors ran on real machines, four to four cores, with 5-minute epochs. Each used about half a core, and its threads waited for one about as long. One run gave these medians, in seconds after cutoff:

| epoch | last batch signed | sealed | scoring began | scoring took | decided | final |
|---|---|---|---|---|---|---|
| 1, nearly empty | -1.2 | 0.13 | 1.1 | 0.43 | 1.95 | 2.7 |
| 2, calm | -0.8 | 0.36 | 1.85 | 1.95 | 2.9 | 4.7 |
| 3, with 99 auditors' power cut | -0.7 | 0.33 | 2.7 | 2.0; the slowest 7.0 | 6.05 | 10.4 |
| 4, the bad day | -0.4 | 0.96 | 3.7 | 3.9 | 6.3 | 12.7 |

In epochs 2 to 4 all auditors scored the same set, once. Profiles give scoring about 0.37 s of processor. The rest was waiting for the core.
The hush ends 2 s after cutoff, just as scoring begins. Challenges then resume, with the batches and alarms that the hush held back. When liars do not sign, the verdict waits for the slowest honest auditor.

The roofline at this load is the time of the offer, plus scoring and two trips: about 2.6 s when calm, and 4.5 s on the bad day.

## Options

| option | |
|---|---|
| A longer hush | Anyone recomputes a challenge's moment from it, so it is part of the batch format. Its limit of a tenth of a slot would allow only 3 s here. |
| Delay challenges, and catch up | [Built before](../runs/close-beside-challenges.md#what-failed), and it lost. It gives back the time that it takes, and providers get a burst. |
| Leave challenges out whenever a verdict is late | Liars could cause that, on a mesh with time to spare. |
| **Leave them out once scoring has taken 0.4 s** | Chosen, and later removed. Slow scoring is the auditor's own evidence that its core is short. |

The pause ends soon after the verdict, and lasts at most 5 s or 0.9% of an epoch. Make-ups repeat the challenges. What is left out does not depend on any provider's answers.
Trials and alarms wait too, so a suspension can be that much later, once an epoch.

## A second run

The first run had a fault in the laboratory, and full machines. A second had 100 s epochs, about an hourly load of real reads, and cores 25 to 40% busy. Its medians, still without the pause:

| epoch | sealed | scoring began | scoring took | decided | final |
|---|---|---|---|---|---|
| 2, calm | 0.13 | -0.43 | 0.40 | 0.56 | 0.73 |
| 3, bad | 0.13 | 0.95 | 1.64 | 2.96 | 5.07 |
| 4, bad | 0.72 | 1.89 | 2.24 | 2.82 | 5.70 |

Scoring again had a small part of the core: its mean was 0.24 s of processor. Finding the bad signatures took 0.14 s of processor, and 0.6 s by one auditor's log. The profiles cover whole runs, and showed two rivals:

- **Checking job records** in peers' batches was 5% of all processor time. The last slot's batches come just before cutoff, and what the hush holds back is released as it ends, here after 1 s.
  Batches and inquiries now wait for the verdict, for at most 5 s or half a slot. That leaves out no challenge.
- **Looking up the DNS zones** of silent reads was another 5%. Every step did it for each one whose link was not judged yet. It is now done once the link is judged.

## Result

On [real machines](../runs/bulletins-on-real-machines.md), scoring still took 2.0 to 2.2 s with these three changes, in a longer attack. **The stand-in shows no gain either.** With `-day bad -hourly -epoch 100s` and a busy loop on its core, three epochs were final after
2.19, 2.00 and 1.72 s without them, and 2.03, 2.16 and 1.83 s with them. The pause left out up to 144 challenges.
Its close ends within about a second of the hush, and its profile has almost no reads in that time, so it has little for these changes to remove.
