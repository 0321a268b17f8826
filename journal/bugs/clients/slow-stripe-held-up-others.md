# Readers of one slow stripe held up a gateway's other stripes

**Found** by an independent test of the [one queue for reads](../../decisions/one-queue-for-reads.md), by a model. That change had caused it, and no release has it. While 30 readers fetched a stripe whose holders send 100 kB a second, files of 50 kB in another stripe took 21 to 28 s.

**Cause.** Slow holders look like a narrow line. The one limit was cut, their readers filled the queue, and no quick cell could come to show that the line had room.

**Fix.** While the limit is cut, stripes that have no request within it share two places beyond it. Their quick cells raise the limit again.

**Cost.** A line that really is narrow carries up to two more requests. In virtual time, 100 files of 30 kB at 1 Mbit/s took 1.20 times their bytes, against 1.09. The other three rows stayed within 1.05.

**Test.** `TestReadsOfASlowStripeHoldUpNoOther`, in which the other stripe took 32 to 112 s without the fix, and takes under a second.

**Open.** On real processes the slowest of eight such files still took 11 s, in one run on a busy machine, where `df57152e` took 1.1 s. Half of their stripe's holders were the slow ones, and a read races no holder while the line seems narrow.
`TestKnownBugASlowHolderIsNotRacedBesideASlowStripe` shows that. A fix needs evidence that tells slow holders from a narrow line, such as the rate of all cells together as the limit changes.
