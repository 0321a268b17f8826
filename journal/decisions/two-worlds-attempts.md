# Three rules that traded one wrong answer for another

[Some wrong answers](../bugs/scoring/two-worlds.md) looked fixable in part. These rules were built and measured, and none is in the product.
`experiments/twoworlds/attempts.patch` has them, with the tests that print the figures.

## Reports without a link

A batch also lists the providers whose reads without a link all passed, and those whose reads all met silence. The second list is left empty unless two providers were reached.
The figures are of the real auditing and scoring code in virtual time, with 9 auditors: `f` is 2, a link 6 and a quorum 7. Each is a count of 30 epochs.

**To spare the small side of a split,** a failure without bad data is disputed if more than `f` auditors reached the provider without a link and never missed it.
The bounded form spares only a provider that the last verdict did not fail.

| undisputed failures of a provider that is | should be | today | with the rule | bounded |
|---|---|---|---|---|
| sound, on a side with 3 auditors | 0 | 30 | 0 | 29 |
| the same, and one of the 3 lies | 0 | 30 | 30 | 30 |
| dead, with 2 liars and 1 honest auditor without a link | 30 | 30 | 30 | 30 |
| dropping 30%, with the same | 30 | 30 | 29 or 30 | 30 |
| serving only that one auditor, with the same | 30 | 30 | **0** | 29 |
| doing so in every other epoch | 15 | 15 | **0** | **0** |

The first and fifth rows have the same reports, so they are two worlds again. One auditor with a bad line lets `f` liars keep a provider that nobody else reaches from repair, for good.
Under the bounded form they can do so for one that is gone half of the time, and it is paid for all 30 epochs. The rule would help only a side of 100 to 119 auditors of 300, and never a roster of 4, 7 or 10.

**To stop paying the dead,** no share is held for a provider that more than `f` auditors missed and none reached. Here no auditor has a link.

| epochs with pay held for a provider that is | should be | today | with the rule |
|---|---|---|---|
| dead | 0 | 30 | 0 |
| dead, with one liar | 0 | 30 | 30 |
| sound, on a side with 4 auditors | 30 | 30 | 30 |
| sound, while no auditor reaches anything | 30 | 30 | 30 |
| sound, on a side with only 2 liars | 30 | 30 | **0** |
| sound, on a side with one honest auditor whose batches miss the input set | 30 | 30 | **0** |
| sound, on a side with no auditor | 30 | 30 | **0** |

It takes a good provider's pay, even with no liar, and one liar undoes it. Asking for more than `f` that reached the provider would stop that liar, and take the pay of every side with `f` auditors or fewer.

## Leaving slander out of the score

Three ways: a full rate with `f` accusers or fewer; leaving out the `f` harshest auditors; and forgiving one failure for each run of `f` auditors.
The figures are of `meshlab attacks`' generator, with 300 auditors over 8 epochs. Pay is that of a perfect provider in the same mesh.

| | today | `f` accusers | `f` harshest | forgiving |
|---|---|---|---|---|
| a perfect provider loses to 99 slanderers | 4.7% | 0 | 0 | 0 |
| and with 99 honest auditors framed | 8.6% | 0 | 0 | 0 |
| one that drops 1% loses then | 4.9% | 5.3% | 1.0% | 1.0% |
| no liars: pay for shutting out 99 auditors | 98.1% | 100% | 100% | 100% |
| no liars: pay for dropping 3% | 97.0% | 100% | 100% | 100% |
| no liars: pay for an outage of 3% | 97.2% | 99.9% | 100% | 100% |
| no liars: gain from 20 names, dropping 3% | 0 | 3.0% | 2.3% | 0 |

Each ends the loss, and each makes shutting out auditors free. A small provider that drops 3% has about 79 accusers with one failure each, which is what slander looks like, so no rule that
reads one epoch can tell them apart. In every honest mesh it would then be paid as a perfect one, out of the perfect ones' shares, and clients, which go by score, would no longer avoid it.
That is a daily wrong answer in place of one that needs many auditors to collude. Forgiving is the best of the three, should that choice be made otherwise.
