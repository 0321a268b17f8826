# Alarms and trials

**Superseded in part** by [A sample confirms an alarm](sampled-trials.md), which has today's trials and rations.

A dead provider stayed listed until the next hourly verdict: 34 minutes at the median. The target was 20 s, and 30 s at 99%, with 99 of 300 auditors lying and at most 20% more reads.
[Bulletins](../../docs/concepts/bulletins.md#alarms-and-trials) describes the result. This entry is about what one auditor says, not how they agree.

Figures are simulated by `internal/lab/trialsim` unless said. It runs the real `trial.Machine`s in virtual time. Providers, the patrol and the link's proof are models, and every failure is a silence.

## Roofline

Calculated, for a daemon with a home of its own:

| part | seconds | floor |
|---|---|---|
| the first honest challenge, median | 1.2 | 1.2 |
| two late reads | 2.1 | 1 |
| the alarm travels | 0.1 | 0.1 |
| 150 of 201 honest auditors have begun a read | 4.5 | 2.7, with a 2 Mbit/s line full |
| the time to answer, and the link's proof | 5.7 | 5 |
| agreement, as modelled | 1.5 | 0.6 |
| total | 15.1 | 10.6 |

Each change was measured alone, against the design as built: 300 auditors, 99 covering, 1,000 of 4,000 providers dying, seed 21.

| variant | median | 99% |
|---|---|---|
| as built | 15.2 s | 21.3 s |
| no alarm on lateness | 24.0 s | 30.9 s |
| reads spread over 10 s, not 6 s | 18.1 s | 25.0 s |
| over 3.6 s, which fills the line | 13.4 s | 19.8 s |
| a round of pings for every failure | 14.6 s | 21.8 s |

Lateness gains 8.8 s, and the shorter spread 2.9 s. The last two were not taken: one leaves a volunteer's line no room, and the other multiplies pings for 0.5 s.
An alarm at the first late read would gain 1 s. With 8,000 providers that drop 1% it would cost 40% of the plan (calculated).

## Choices that were reasoned, not built both ways

- **No refunds.** The first plan gave an alarm back when it led to a suspension. Liars could then earn refunds with providers of their own that flap. The sender and its peers could also
  disagree about a refund, so honest alarms would be refused without the sender's knowing. Now every alarm costs the same, and rations are saved for three epochs, which pays for a region.
- **A return is an alarm too.** Reading 12,000 suspended providers once a minute would take 180% of the plan. The patrol sees a return in 2 s for nothing.
- **The sender saves its ration.** If receivers needed more alarms for a provider that had passed trials, liars could shield a friend with a few false ones.
- **Small rosters need more drops.** With 16 auditors, one drop in 16 reads would suspend a slandered 1% dropper in a fifth of its trials.

## What went wrong

| seen | cause | change | after |
|---|---|---|---|
| Liars' saved rations cost 500 reads a second. Found on real processes. | Nothing paced the savings. | A refuted alarm rests that peer's queue. Flaky trials are paced. | under 60 a second |
| With 16 auditors a returned provider stayed suspended. | An auditor that found the outage after the bulletin had kept its failures as drops. | Drops are cleared for as long as both agree that it is down. | 15 min became under 7 s |
| Lying providers emptied an honest ration. | A flaky trial cost 16 reads, but counted as one trial. | Flaky alarms leave half. | 0% left became over 50% |
| A second alarm made all auditors read at once. | The resting queues held trials past their random moments. | The moment is drawn again. | It cost 2 s at the median under false alarms. |
| Returns took 47 s at 99%. | Extra trials made the first alarm of a return look like a repeat, which rations seldom pay for. | A watch outlives its read, and only a recent trial makes a repeat. | 15 s |
| With 4 auditors an 8 s restart was called flaky. Found on real processes. | A series had a read every 1.25 s. | Under 32 auditors it has one every 5 s. | not flaky, in a unit test |
| With 4,000 providers no dropper was suspended. | Half of a ration could hardly pay for one flaky trial. | A ration holds at least twelve. | 111 s for 20%; the second hour's reads rose from 26% to 33% |
| Reads queued for 13 s on a stock server's line. | All auditors emptied a liar's slow queue at the same time. | A large read that has waited is spread again. | 0.9 s |

The slow returns were first blamed on the rations, and then on the order of the queues. Both were changed, and neither moved that figure. Printing one provider's alarms showed the cause.

## Results

Seed 21 was not used for tuning. The two-hour table is in the manual. That run came before the last two changes above, and its longest queue on a line was 4.5 s.

| run | median | 99% |
|---|---|---|
| dead, in a bad day's first minutes, with false alarms | 15.7 s | 22.3 s |
| the same with the real agreement machines, and 4,000 providers | 15.4 s | 20.9 s |
| 12,000 die together, each reported by a liar to too few; the last takes 70 s, against a target of 60 | 27 s | 39 s |

## Trials that failed sound providers

A tester found that a trial's own load made a stock server fail real challenges. These are real processes: nginx, the last 200 s of an hourly epoch, one outage of 3 s, one run each.
A cell has the failed challenges, of about 300, and is bold if the verdict failed the provider.

| the server's limit | 5 requests a second | 8 requests | 512 kbit/s |
|---|---|---|---|
| 7 auditors: with the slower series | **53** | 7 | 12 |
| and a series ends at the drop that makes the finding | **28** | 5 | 12 |
| 32 auditors: `840c2e0`, which has no trials | **27** | 5 | 7 |
| a series ends at that drop | **146** | **23** | **23** |
| and a stock server gets 0.2 Mbit/s, not 1.2 | **74** | 8 | 12 |

Ending the series was not enough, so both changes stayed. The lower cap makes a stock server's trial six times as long: about 200 s in place of 41 with 300 auditors (calculated).
A right verdict comes before a quick suspension. Slowing down after each drop was not built, since it would also let the findings on a truly flaky provider expire.

## What is left

- **Under every attack at once, three targets are missed in the second hour at full scale:** 40 s at 99%, 24% of a flapping provider's downtime listed, and reads at 30% of the plan.
  The first two are probably honest rations worn down to where repeats, and providers with several trials, are not paid for. That is not confirmed: with 4,000 providers they are 22 s and 9%.
  Forgetting a provider's trials when it is suspended, and cheaper repeats, changed nothing at that size, and were left out. Try them at full scale. The reads have not been split by cause.
- **A stock server, and a home whose machines die together, miss 20 s.** A stock read is 22 kB, so 224 of them take 20 s of a full 2 Mbit/s line. Speeding up on peers' accusations does not help much:
  until 100 honest auditors have read, liars can make a live provider look dead.
- **A trial can overload a provider that is under the cap,** and its challenges then fail. An nginx that allowed 5 requests a second showed this with 7 auditors.
  Under 32 auditors a series now takes a sixth of the cap. A limit of 8 requests a second, and a 512 kbit/s line, then passed again. Limits of 4 and 5 still failed, but that rig made 4.7 without trials.
  With 32 auditors the 512 kbit/s line still fails, with no outage and no liar. Voiding challenges during a trial would let liars shield a bad provider. A rate that each provider declares in the catalog would fix it.
- **A home is a host name.** A relay or a storage service with many providers is tried slowly, and two names for one line get twice the cap.
