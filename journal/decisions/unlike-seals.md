# When no two seals are alike: follow the lead

> When all seals differ, auditors propose the best-echoed ones and follow the leading value. *Following the lead is superseded by [spread-then-vote](spread-then-vote.md).*

Following the lead is superseded by [spread-then-vote](spread-then-vote.md).

## Problem

On separate machines, 300 auditors took 19.3 to 20.8 s to decide the epoch of `scenarios/full-faults.yaml` in which 60 fork,
39 withhold and all 99 flood. Clients should have the verdict in 10 s. The [benchmark](combined-attacks.md) of that attack gave 2.1 s.

The logs had **290 different seals**, and the 201 honest auditors first scored 185 different offers, between 4.4 and 12.1 s.
The benchmark's forks stay hidden until cutoff, so its honest auditors have eight listings. In the real run the forks were proved
in mid-epoch, just after 99 auditors came back from a pause. An auditor stops taking a forker's batches when it has the proof, so each
had taken other ones. Then:

1. Flooders are left unread, so nearly every honest auditor is needed at every step.
2. One slow auditor keeps every listing from a quorum of echoes. After 3 s each auditor proposed all the seals that it could use,
   with whichever liars it had happened to read. A forker's seal names versions that no other does, so the offers differed.
3. A proposal takes three round trips to fetch, and a round allowed 0.75 s. After 0.25 s voters asked for every better proposal
   than they held, up to twelve. One straggler that voted for something else spoiled the round.
4. The next round had new proposers with new values, and all the fetching began again.

The machines logged no rounds, so steps 2 to 4 were seen in the runs below, with temporary logging.

## Options

| option | |
|---|---|
| Leave forkers out of seals | Seals would be equal, but a version with a receipt could be lost. |
| Longer rounds for all | Every round that a liar wins costs more, and stragglers still start afresh. |
| Propose the best-echoed quorum of seals, after 0.6 s if most auditors echo it | Built. Offers mostly agree again. |
| Wait for a value that more than `f` prevoted, fetch it from them, and propose it again | Built. An honest auditor holds it, so the wait is not in vain. |
| Fetch the best proposal alone, and others one at a time | Built, with 1.5 s for it. A liar that wins and withholds now costs 1.5 s, not 0.75 s. |
| Score the lead, not an offer that nobody may share | Built. |

They were measured together, not one by one. The lock still decides what may be prevoted, and the model already lets an auditor
prevote any value that its lock allows.

## Measured

Real processes on one shared 32-core AMD EPYC, so about 0.15 core each, with `meshlab run` on:

```yaml
auditors: 211
providers: 4000
items: 50000
epochs: 1
epoch: 60s
warmup: 20s
patience: 45s
outcomes_generated: true
farms: 1
network: {sites: 3, round_trip: 200ms}
auditor_groups: {colluders: 42, accomplices: 28, victims: 70}
acts:
  - {do: pause, auditors: victims, from: start 1 + 8s, until: start 1 + 16s}
  - {do: equivocate, auditors: colluders, from: start 1 + 10s, until: cutoff 1 - 3s}
  - {do: withhold, auditors: accomplices, from: start 1 + 10s, until: cutoff 1 + 10s}
  - {do: flood, auditors: colluders, from: cutoff 1 - 4s, until: cutoff 1 + 10s}
  - {do: flood, auditors: accomplices, from: cutoff 1 - 4s, until: cutoff 1 + 10s}
```

The flood starts later than in the full scenario, so that some liars' seals are read, as they were there. These are all the runs at this size.
Other work on the machine varied, which the first column of figures shows.

| | half the honest have a quorum of usable seals (s) | different honest offers | deciding round | 141 auditors final (s) |
|---|---|---|---|---|
| before | 5 to 6 | 130 | 6 | 26.4 |
| before | 5 to 6 | 18 | 1 | 12.9 |
| after, but fetching proposals as they came | 9.5 | 15 | 1 | 18.2 |
| after | 3 to 4 | 1 | 0 | 7.1 |

In virtual time, `Close/open-forks` is the attack with the forks proved in mid-epoch. At 100 auditors it went from 3.4 to 2.8 s, before the last
two changes. With 31 auditors of which two fetch 2 s late, `TestARoundWaitsForAStragglerToFetchTheLead` took 4 to 6.5 s and three or four more
rounds after the first, and now takes under 3.5 s and one. [Performance](../../docs/reference/performance.md) has the figures from separate machines.

## Wrong guesses

- **That round 2 waited out long timeouts.** The log says "round 2" only because it reports once, at 10 s. Rounds are short, and here they failed one after another.
- **That 300 processes on one machine would show it.** With 0.1 core each, hardly any had a quorum of usable seals after 24 s.
- **That unlike seals are enough.** With abstaining liars and no slow auditor, the old code takes 1.2 s at 100 auditors. It takes a straggler too, and the benchmark had none.
- **That hashing for queries was the cost.** It is under 4% of an auditor's profile at 151. No one function stands out.

## What remains

Unlike seals still cost each auditor a query and a listing for every peer before it can offer. When all the honest are needed, the
slowest of them sets the pace.

Liars could turn the lead against the honest, so it is [no longer proposed again](failed-rounds.md), and is waited for only in rounds 0 and 1.
