# Twelve epochs of audits prove a copy

**Problem.** In a model's test of a volunteer's journey, a leaver with 100 MB never finished. A release needs the other copies read whole, or audited for a set time.
The service reads only 32 MiB an hour. The set time was the 7 days of a provider's probation, on the clock: 40,320 verdicts with epochs of 15 s.

| option | result |
|---|---|
| read more at the archive | Three or four times the moved bytes cross its line. |
| take the target's word, or the leaver's after it has read the copies | Each gains by saying yes. |
| release after the first verified epoch | A sixth of the copies may not have been dealt, and faulty auditors hold a third of the deals. |
| a shorter time on the clock | An outage of the mesh would use it up with no audit. |
| count the epochs that the holder passed while the copy was drawn | chosen |

**The rule.** A copy must have been dealt ten times on average, which takes 12 epochs by default. If a third of the auditors lie, no honest one is dealt a given copy with probability (1 − 5/6 × 2/3)^12, or 6 in 100,000 (calculated). Draws by bytes come on top.
Verdicts already count each provider's verified passes, less its failures. The archive subtracts the counts of 12, 24, 48 and 96 epochs ago, so that a provider that is off at night can qualify too.
A copy counts from the catalog that the auditors followed. Counting from its adoption proved a copy after 11 passes in the seeded test. The rule of 7 days stays, for holders that are often off.
Twelve epochs are [not enough for an item's only copy](../bugs/archive/audits-proved-the-only-copy.md).

**Measured** on real processes, in one run with epochs of 15 s and three copies. Two relayed volunteers asked at once, and nobody typed a command at the archive.
One with 320 MiB left, and one with 213 MiB shrank to 60 MB. Their copies were released after 16 epochs. After 19, the leaver was told to switch off.
Providers copied 502 MB among themselves, and the archive uploaded none. Its reads were not counted; their allowance is unchanged.

**Cost.** Up to four older verdicts are read for each new one, but only their heads, counts of passes and postponements.
A release can now rely on a provider that has passed for 12 epochs, as it already could after a whole read. A holder that borrows its answers from another has to do so for 12 epochs, and not for 7 days. Neither time detects it.

A simulated year, with 50,000 items, 1,000 providers and one seed, shows no cost in durability. For this, the simulation released after 15 hours. As committed it still waits 7 days.

| | items lost a year, of 12 million | copied a month | copies |
|---|---|---|---|
| 7 days | 0.0019 | 7.37% | 4.74 |
| 15 hours | 0.0018 | 7.28% | 4.71 |
