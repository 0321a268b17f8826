# Readers of one slow stripe held up a gateway's other stripes

**Found** by an independent test of the [one queue for reads](../../decisions/one-queue-for-reads.md), by a model. That change had caused it, and no release has it. While 30 readers fetched a stripe whose holders send 100 kB a second, files of 50 kB in another stripe took 21 to 28 s.

**Cause.** Slow holders look like a narrow line. The one limit was cut, their readers filled the queue, and no quick cell could come to show that the line had room.

**Fix.** While the limit is cut, stripes that have no request within it share two places beyond it. Their quick cells raise the limit again.

**Cost.** A line that really is narrow carries up to two more requests. In virtual time, 100 files of 30 kB at 1 Mbit/s took 1.20 times their bytes, against 1.09. The other three rows stayed within 1.05.

**Test.** `TestReadsOfASlowStripeHoldUpNoOther`, in which the other stripe took 32 to 112 s without the fix, and takes under a second.

## A slow holder was not raced

On real processes the slowest of eight such files still took 11 s, where `df57152e` took 1.1 s. Half of their stripe's holders were the slow ones, and a read raced no holder while the line seemed narrow.

**Cause.** Nothing told slow holders from a full line. The two further places went to the file's own slow holders.

**Fix.** On a full line every holder is slow. So while the limit is cut, a waiting read may go beyond it to holders whose last cell was not slow, for its own shards or for any K.
Such a request has half a second. One that ends in time allows one more, and one that does not is called off and allows one fewer. With none left there is a rest of 1 to 16 s.
Each stripe has such an allowance, and all together have another, which bounds the waste on a full line.

**Failed attempts,** by the test's time, which is 1.1 s with no other readers:

| | s |
|---|---|
| before | 10.0 |
| one allowance, and each read remembers its own slow holders. The slow stripe's 60 readers each tried its parity shards, and used the allowance up. | 10.0 |
| reads share what they learn, and each stripe has an allowance of two. Two slow holders in a row caused a rest. | 3.0 |
| four, also after a rest. A line of 0.25 Mbit/s then carried 1.14 times the bytes. | 1.55 |
| **four, and one after a rest** | under 2.2, which the test requires |

The rate of all cells together was not tried. A token bucket's burst would pass for a fast line.

**Cost.** On full lines, in virtual time, the four rows of `TestManyReadsOnANarrowLineAllEndAndFetchLittleMore` fetch 1.02 to 1.11 times their bytes, against 1.00 to 1.10. The slowest takes 168 to 177 s, against 166.

**Tests.** `TestASlowHolderIsRacedBesideASlowStripe`. On real processes the slowest of the eight files took 1.0 s, as with `df57152e`, and 0.1 s with holders of 30 kB a second. Those are single runs on a busy machine.
