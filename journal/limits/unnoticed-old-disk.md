# A disk that goes back unnoticed is one more faulty auditor

Take auditors A, B and C, and a liar L. A, B and L certify a root while C is cut off. Then A is cut off, and B's disk is rolled back whole to before the epoch closed. L tells B nothing.

In a second world B was switched off at the moment of that snapshot, and A has been down since. B and C have the same disks, clocks and messages in both. In the second, L is honest, only A is down, and promise 5 owes a verdict.
So B, C and L certify one in the first world too. L seals other batches this time, which gives a second root. With a receipt in place of the first root, the same run loses an acknowledged batch.

No liar is needed if a whole quorum is rolled back, and reaches nobody else. Only memory outside the disk, such as a counter in hardware, or trust in the network's timing could tell the worlds apart.

A folder that was *copied* back is marked, so this proof does not cover it. The mark protects roots. It does not protect acknowledgements unless a peer [shows the loss](../bugs/auditors/forgotten-acknowledgement.md).
That is a choice: otherwise a folder that was only moved could not make up a quorum while a peer is down.

**Test.** `TestKnownBugFLiarsAndAnUnnoticedOldDiskCanBreakPromise1Or2`.
