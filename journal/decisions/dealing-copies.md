# Dealing copies out among the auditors

Rules 6 [deal nothing](../bugs/auditing/public-deal.md).

## The problem

An epoch makes about three reads for each copy, but drew them with replacement. At a provider with 1,800 copies and 99 liars of 300, no honest auditor read a given copy in a third of the epochs.
A small roster was worse: 16 auditors gave a provider of 18,000 copies 3,040 reads an epoch, where 300 gave it 30,000.

## Options

A deal cannot be secret. All auditors must agree on it, so one liar can hand all of it to a provider. The question is what a provider gains by knowing it.
It cannot delete anything, since the next deal differs. It can refuse clients' reads of any copy that no honest auditor has yet to read.

These figures are from a model, `go run ./dealing` in `experiments`. A loss comes at a random time, and its votes take two slots.
The last two columns are the share of clients' reads that a provider can refuse, if it knows the deal and who lies, and its items have one size.

| design | copies | read in an epoch: usual; tiny | marked, 99%: usual; tiny | refused with no failure | refused at 5% failures |
|---|---|---|---|---|---|
| random | 900 | 89%; 67% | 2.8 h; 4.9 h | 0% | 5% |
| random | 1800 | 67%; 43% | 4.9 h; 9.0 h | 0% | 5% |
| all dealt, slot known | 900 | 97%; 82% | 2.3 h; 3.5 h | 89% | 90% |
| all dealt, slot known | 1800 | 81%; 56% | 3.6 h; 5.9 h | 95% | 95% |
| all dealt | 900 | 97%; 82% | 2.3 h; 3.5 h | 35% | 38% |
| all dealt | 1800 | 80%; 56% | 3.6 h; 6.0 h | 54% | 57% |
| half dealt, slot known | 900 | 94%; 82% | 2.5 h; 3.5 h | 0% | 10% |
| half dealt, slot known | 1800 | 75%; 56% | 4.1 h; 6.0 h | 0% | 10% |
| half dealt, nothing carried over | 900 | 94%; 82% | 2.6 h; 3.6 h | 0% | 10% |
| half dealt, nothing carried over | 1800 | 75%; 56% | 4.2 h; 6.5 h | 0% | 10% |
| half dealt | 900 | 94%; 82% | 2.5 h; 3.5 h | 0% | 10% |
| half dealt | 1800 | 75%; 56% | 4.1 h; 6.0 h | 0% | 10% |

Dealing every read was the plan, and finds losses soonest. It also lets a provider refuse a third to a half of its clients with a perfect score. That would empty promise 4, so it lost.

## The choice

The reads by copies are dealt, and the reads by bytes stay random. Tiny items, which only the first kind finds, get all of the gain. Usual ones get over half of it.
The price is that an informed provider can refuse twice as many reads at the same failure rate. By bytes that bound is not new: under random draws, a provider that refused only its largest items also failed at half their share.
By copies it is new, since tiny items are seldom drawn by bytes.

What each part gains by itself:

- **Carrying over.** 1,500 dealt reads leave out 300 of 1,800 copies. Shifting the deal by one copy in each epoch means that no copy is left out twice running. It saves 0.1 h, and 0.5 h for a tiny item.
- **A secret order of turns** costs 32 bytes a batch and at most 0.1 h. Without it, a provider knows of all but a few percent of its copies that no dealt read is coming in this slot.
  One order for the whole batch would be given away by a slot's first read, so there are 32.
  An auditor chooses its own turns, and nobody checks that they are a permutation. A liar gains nothing by that, since it can already report a pass without reading. Tickets are still salted by its seed.
- **A new order of seats for each provider.** Neighbours in the order are often dealt the same copy. With one order for all providers they would accuse the same ones, which trust counts as herding. This was reasoned, and not measured.
- **Runs by the whole mesh.** A large provider now gets `min_runs` for each 1,800 copies, whatever the roster. Nothing changes at 300 auditors.

A dealt read costs one more hash and a few divisions, and keeps no state for any copy.

## Results

`meshlab attacks --liars 99 --seed 1` plays the product's auditing and scoring with 300 auditors, in virtual time. Each figure is from 900 hidden losses, so its 99th percentile is rough, and the model's is the better estimate.
Each provider loses six copies, and the sweep after its first loss helps to find the others. The model leaves that out.

| epochs until 99% are marked | usual item | tiny item |
|---|---|---|
| 900 copies | 2.3 | 2.8 |
| 1,800 copies, the most for one run | 3.9 | 4.6 |

With 16 auditors, five liars and the default parameters, the figures are 2.3 and 2.8, and 3.4 and 4.1. `BenchmarkHiddenLosses/copy` in `internal/lab/attacks` gives those.
