# The test of the daemon's earnings raced with a verdict

**Found by** one run on a very busy machine, in which the explorer showed 10.9% and the daemon's page 10.4%.

**Cause,** from reading the code; it was not reproduced. The test assumed that the explorer stays at the page's epoch. But the explorer settles held pay by its newest verdict, which can come after the page was read.

**Fix.** If the page shows held pay and the explorer none, the explorer's figure must lie between the page's paid part, and that plus the held part. Otherwise they must be equal, as before. No product code changed.

**Test.** `web/explorer/browser/daemon.test.ts`.
