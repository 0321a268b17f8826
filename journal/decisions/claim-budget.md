# Keeping votes on claims linear in auditors

> The mesh has a fixed budget of batches with claims, and a few auditors claim first.

## Problem

Every auditor votes on every batch that has claims, at 13 bytes or more a vote ([why](claims-and-votes.md)). Such batches grow
with the roster in two ways. Liars can make one in every slot. And each auditor has a run to every provider, so the larger the
mesh, the more hit the same loss in the same slot, and all of them claimed it.

## Options

| design | what goes wrong |
|---|---|
| a committee votes | it cannot show that more than `f` confirmed |
| a vote names each distinct claim once | 10 bytes for each of 30,000 losses from 201 voters is 60 MB |
| one hash for all of a batch's votes | a single forker voids them |
| a few auditors relay all claims, and votes name their lists | it takes a slot more, or relays that sign late; the bits for each batch remain |
| only lottery winners may claim | a loss that one auditor hit waits for it to win, perhaps past the verdict |
| equal shares of 3,000 batches an epoch | bounds the worst case, and does nothing under the bound |
| **the same, and a few auditors claim first** | chosen |

The first five were not built. The last two rest on one fact: only verdicts are seen, so a claim can wait until the last slot
but one at no cost. An auditor keeps a turn for that slot. Before that, 16 auditors file at first and twice as many each slot,
until the claims heard cover what the rest have found. That needs no estimate of how much is lost.

## Results

Times are from a busy AMD EPYC virtual machine. No mesh of 1,000 processes was run.

`go test ./internal/lab/attacks -run xxx -bench Growth -benchtime 1x -timeout 0` runs the auditors' own code with no network, on
3,000 providers of 200 copies with 2,000 jobs an epoch. Figures are for one honest auditor in the epoch of the loss, on one seed.
Reads are rechecks, follow-ups and tickets.

| auditors | 30 | 100 | 300 | 1,000 |
|---|---|---|---|---|
| **3,000 copies lost** | | | | |
| votes before (MB) | 0.11 | 1.0 | 4.5 | 29 |
| with shares alone | 0.11 | 1.0 | 4.5 | 35 |
| now | 0.08 | 0.53 | 1.9 | 6.2 |
| reads before | 6,700 | 11,900 | 20,300 | 53,400 |
| now | 6,700 | 11,400 | 16,200 | 23,600 |
| re-runs | 23 | 6 | 2 | 1 |
| **30,000 lost, and a third of the roster floods and idles** | | | | |
| votes before (MB) | 0.12 | 1.1 | 9.1 | 70 |
| now | 0.11 | 1.1 | 9.2 | 47 |
| reads before | 23,000 | 70,000 | 173,000 | 399,000 |
| now | 22,000 | 67,000 | 176,000 | 224,000 |
| re-runs | 31 | 39 | 72 | 64 |
| hit in that epoch, and passing after the next: before | 6,320 | 445 | 0 | 0 |
| now | 5,523 | 415 | 0 | 0 |

Without liars, votes now cost about 6 kB for each auditor on the roster from 100 up. **Under the flood they still grow faster
than the roster until the shares bind, at 300,** since a smaller mesh cannot claim all that is lost. The 47 MB include the
liars' own votes on their batches beyond their turns, which only the batch limit bounds.

`go test ./internal/challenge/docket -run xxx -bench Settle -cpu 1` uses every turn, with one claim each and 21,000 jobs:

| auditors | 30 | 100 | 300 | 1,000 | 1,000 without shares |
|---|---|---|---|---|---|
| evidence beyond the jobs (MB) | 0.1 | 1.2 | 10.6 | 39 | 117 |
| settling (s) | 0.06 | 0.07 | 0.35 | 0.72 | 3.8 |

`meshlab attacks --case-epochs 50 --seed 850681828` meets the same targets as before. With 99 liars, 99.5% of whole losses are
confirmed in 8 epochs (99.4% before), and 65% of lost tails (66%). Of 30,000 lost at once, 29,975 are in the first verdict (29,945).

## The rest of the evidence

- **Job records** are carried once, whatever the roster. Sampled re-runs are shared out, so each auditor's fall as it grows. A liar
  can force one re-run on everyone before it is discredited.
- **Tickets.** An auditor reads one for each batch, which is linear.
- **Reports of idle auditors** were repeated in every slot, and are now made once an epoch. With a third idle that is still `n f`
  positions of a few bits: 363,000 at 1,000, the liars' included.
- **Counting** kept 8 bytes a seat for each batch with claims, up to 80 MB at 1,000. It now reads one voter at a time.

## Wrong guesses

- Shares alone looked like the cure. At 1,000 they made an ordinary loss dearer, since auditors that wait hear of each other's
  claims later.
- A smaller budget would help at 300 too. With 900, only 21,904 of 30,000 losses were confirmed in two epochs. Every other row
  held, so three turns, as at 1,000, delay no verdict.
