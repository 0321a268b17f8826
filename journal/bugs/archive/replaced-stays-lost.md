# Lost copies that were released and placed again stayed lost

**Found by** an independent test of suspicions left by other tests, by a model.

**How it showed.** The archive released 60 lost copies and uploaded them to the same provider again, within one epoch. The next three verdicts listed 60, 44 and 15 of the fresh copies as lost.

**Cause.** A verdict kept a loss if the newest catalog version had the copy. It never saw the versions in between.

**Fix.** Under rules 4 it looks at the versions that it adopts, and drops a loss whose copy one of them lacks. That goes for the epoch's own findings too:
a daemon admits a damaged copy in every epoch, so it would have marked the fresh one.

A first thought was to compare the loss with the age of the placement. The catalog keeps no such age.

**Cost.** A verdict that adopts several changes opens those in which a provider with a loss had a release. A copy that is lost again within that very epoch is marked one verdict later.

**Test.** `TestAReleaseClearsALossThoughTheCopyIsPlacedAgain`.
