# Rules 3: judging only on more than liars could say

> Judgement needs more than liars could say, and pay waits for evidence.

Rules 1 and 2 judged on whatever was in the input set. Runs on real processes showed what that allows:

| case | rules 1 | rules 3 |
|---|---|---|
| an epoch-long split, and one liar of seven | 8 of 8 perfect providers failed | all keep their standing, unverified |
| a provider drops 30%, and 95% of its copies are being moved | passed and paid for two epochs | failed in all four epochs |
| one provider dies and one drops 30% through a split of two epochs | both paid in full | both paid nothing; the other four paid after the next verdict |
| a provider serves only the liars and the one honest auditor that they talk to | a verified pass | unverified, then failed |
| `repair` empties a failed provider, which comes back | failed for ever | unproven, and given 12 of 12 copies |
| every copy moves to new providers | the old holders unpaid for the two epochs in which they were audited | paid for both |

## No new version of the format

We expected a version 2 of the header and the row: a flag, the coverage, the pay that is held. But every provider's daemon follows heads,
so that would have made 40,000 volunteers upgrade before the archive could change the rules. Readers already ignore unknown sections, so:

- *Disputed* has the meaning and the bit that *contested* had. Only its consequences differ.
- Coverage and held shares are sections. A held share is 0 in the row and part of `unallocated`, so an old `rewards` pays too little and never too much.
- A client must learn that a verdict is thin without a second request. A header lists its sections, so an empty-valued section, present only then, says it.
  The alternative was a section with a row for each unverified provider, whose count is in the header. Its denominator would have included retired providers.

## Held pay: in the verdicts, or in the ledger

Verdicts could carry a running balance, and pay it out in the epoch that settles it. Then that epoch's shares sum to more than one, and pay lands
in another month's budget. Instead each verdict says only what it holds, and `rewards` reads on past its range. The price is that a range can be
unsettled, which the command reports. Held shares are apportioned with the rest, so nobody's pay depends on another's outcome.

At first a provider that was retired or emptied before any verdict verified it forfeited what was held. [Leaving with held pay](leaving-with-held-pay.md) replaces that.

## Releases

| option | cost | what goes wrong |
|---|---|---|
| look up each failure (rules 1) | 5 µs each, within a budget | keeps the passes, and so flatters |
| look up passes too | 3,000 look-ups, about 15 ms, for each provider with a release: 10 minutes after a rebalancing | too slow |
| ignore a provider in batches older than the epoch's terms | none | after late verdicts all batches are older, so one released copy hides a dead provider from a whole quorum |
| **ignore it in batches older than most auditors' version** | none | a provider must keep copies until most auditors have moved on; `prune` checks that |

The choice depends only on versions, never on what a read met.

Pay follows the version that was audited. A release also clears a confirmed loss, so paying for all audited bytes would pay for lost ones for two
epochs after each repair. Released bytes are therefore paid only up to the last epoch's figure.

## An auditor with peers and no provider

Its link is proven, so its silences count, and with `f` liars it makes `f + 1` accusers of everyone. The obvious rule drops batches without a
pass. That voids by outcome, which is what the link replaced; it misses the slot in which the trouble began; and it breaks promise 4 when providers
really are all down. So nothing is dropped. Such an auditor only stops counting as an accuser, which turns the failure into a disputed one.

It is measured against providers that more than `f` auditors reached, so a total outage cuts nobody off. The line is three-quarters: at one half, a mesh
whose providers all drop 7% would cut off half of its honest auditors (0.93¹⁰ = 48% of runs stay clean). An outage under three-quarters of a slot, with one run a
provider, is not recognised, and that auditor counts towards `f`. [Peers before providers](peers-before-providers.md) extends this to the return from a split.

## When a dispute can hide a bad provider

With `S` slots, `a` accusers that fail every run at once, and `q - a` clean auditors, a tenth of the challenges fail when `a ≥ q S / (S + 9)`. Runs
cancel out. For 10 slots that is 106 of 201, and above `f` for every roster from 4 to 2,048; a test goes through them. For 8 slots it is 95, so it would not
hold, but only test meshes may have other than 10.

The converse is false. With 99 accusers, 102 clean auditors and 99 missing, rule 1 fails the provider whether the accusers or 99 of the clean ones lie. That is what *disputed* is for.

## Nearly all of the epoch

Counting passes would let extra challenges at the end stand in for a split of nine slots. So the sheet counts the slots in which each run was asked.
Nine-tenths is rule 1's own line. It is strict: a split that began 4 s before the end of a 50 s epoch voided 17% of that epoch's reads, and left it unverified.
Since the pay only waits, we kept it. The slots are summed over an auditor's runs to a provider, because with 75 runs each and three auditors of four,
asking for every run to be whole would fail on a single skipped read.

## Trust in a split

The median of a few reporters can be a liar's, and everyone absent would fall to a tenth of their trust for eight epochs. Trust now stands still unless a
quorum made challenges, and empty batches do not enter the medians. Liars can freeze it only by staying away themselves.

That was not enough. In a demo on a starved machine every auditor got through about a slot, and two that did less than the rest fell to 6% and 16%.
So trust also stands still if the median auditor did under half of its work. Asking that of a whole quorum would let 99 liars freeze trust, with one
crashed auditor, while they slander half of the providers.

## Smoothing

Rules 2 existed only to make 5-minute epochs forget as slowly as hourly ones, and 60 s would have needed another. Rules 3 take the memory from the schedule.

## Under attack, before and after

`meshlab attacks --case-epochs 0 --seed 850681828`, 99 liars. The new generator also spreads contests over the epoch, as auditors now do.

| | rules 1, 20 extra challenges in the last slot | rules 3, about 8 over the epoch |
|---|---|---|
| failed 10% of honest challenges, yet passed; perfect, yet failed | 0; 0 | 0; 0 |
| drops 1% and slandered, failed: liars speak at once; at cutoff | 0.03%; 0.01% | 0.02%; 0.05% |
| drops 2% and slandered, failed (a stated limit) | 86% | **91%** |
| drops 5%, failed: no liars; liars withhold | 7.7%; 82% | 6.7%; 80% |
| reward lost by a slandered perfect provider; with 99 honest auditors framed | 4.7%; 8.8% | 4.7%; 8.8% |
| the same if it drops 1% | 2.2%; 4.1% | **3.3%; 6.1%** |
| weight of broad liars | 0.35% | 0.35% |

The two rows that got worse both follow from the shorter contest, whose passes dilute slander less. The bound of three reads a slot allows no 20.

## A wrong answer on the way

The first version counted a provider that no batch singled out as accused by whoever had accused the one before it: the scan's shortcut for such
providers left a buffer as it was. One dead provider among quiet ones then cut every auditor off, and was only disputed. The brute-force test missed
it because its random liars single out every provider. The audit simulation found it, at seed 526.

## A provider whose copies are all released

Auditors go on drawing from it until the release is in force, or it would have no evidence and so no pay. An end-to-end test then showed it failed for
deleting those copies at once, which the first release excused. Not drawing them would leave nobody paid for an epoch of every move. So if it would fail,
with bad data and more than `f` accusers, its passes and failures are dropped together and it is unproven and unpaid. This depends on the outcome, but
can flatter nobody: the provider neither passes nor earns. Silence still fails it, since deleting silences nobody.
