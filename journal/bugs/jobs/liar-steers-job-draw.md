# One liar could steer the draw of held jobs

**Problem.** The draw's seed was a hash of all the epoch's batches. A liar that signed last could try versions of its batch until no wrong result was drawn.
The draw also picked by position, and the liar could change the order of the records by carrying them too.

**Fix.** Each draw uses a single auditor's seed for the last slot, which is a VRF output. The two lowest seeds draw, and so does any other in the lowest `1/n` of the range. A draw picks the job whose ID hashes lowest with its seed.
A liar can only keep its batch back, and then the next seed draws in its place. No format changed.

Simulated with 16 auditors, of which five try every subset of their batches, in 1,000 runs:

| wrong results of 10 | pay is freed | cheating would pay above |
|---|---|---|
| 1 | 86% | 90% |
| 5 | 31% | 50% |
| 9 | 1% | 10% |

| option not taken | why |
|---|---|
| Hash all the seeds | `k` liars choose among `2^k` results, by keeping batches back. |
| A threshold signature as a beacon | Nobody could bias it, but every change of the roster would need a joint key generation. |
| Only seeds below a fixed line draw | With two draws on average, one verdict in seven has none. |
| The two lowest, and all in the lowest `2/n` | We built this first. It made 9.1 holds in 20 epochs, and the limit for slow lines is 8. |

**What is left.** Liars know their own seeds beforehand. With a third lying, both draws are theirs in about one verdict of nine, by calculation, and they can guess which. The table does not cover a cheat that waits for those.
A liar that alone was given a record can leave it out once it sees that it would be drawn. A client hands each record to three random auditors, so that takes the client's help for all but one record in 27.
Drawing one verdict later would close that, but the verdict would have to list the records. Superseded in this by [bug-liar-leaves-out-drawn-jobs.md](liar-leaves-out-drawn-jobs.md), which does so.

**Tests.** `TestALiarCannotSteerTheDrawOfHeldJobsBySigningItsBatchAnew` and `TestLiarsThatKeepBatchesBackDoNotMakeWrongResultsPay`.
