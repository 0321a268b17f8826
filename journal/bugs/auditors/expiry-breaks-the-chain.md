# Expiry cut the chain that proves the founders' verdicts

**Found by** an independent test of the clients, by a model. A [check of the limit](../../runs/checks-of-the-limits.md) proposed the fix.

**How it showed.** A roster had grown from 4 to 13. A copy of a verdict from before was refused, once a verdict in between had expired everywhere.

**Cause.** [Only the chain of roots](../../limits/retired-keys.md) can prove such a verdict, and servers deleted every head but the handovers. Those alone tie nothing before them.

**Two attempts failed.**

- Leaving each head in its epoch's folder failed two tests of retention, and each start and scrub would read all heads.
- Moving each head to `v1/expired/`, where the Go client looked for it, proved the old verdict (`74a74dec`). But an auditor's disk then grew by a file an epoch for ever, and `TestFiveHundredEpochsLeaveMemoryAndDiskFlat` failed: 244 files became 553. It was undone, since the old bug only refuses a verdict and accepts no false one.

**Fix.** A server appends each header that it drops to one file, `v1/expired`, as a line of base64. A header proves itself by its hash, so the file needs no index, order or signature, and a torn line spoils no other.
A client that finds a head missing everywhere reads one server's file. A new auditor fetches the chain once, so it outlasts the founders. A mirror keeps only what it has dropped.

**Cost.** About 1 kB an epoch, for good. The soak test now bounds that file at 2 kB an epoch, and compares the rest of the disk as before. A client reads the whole file to cross a gap.

**Left.** Headers that earlier releases deleted are gone (`TestKnownBugARosterThatHasGrownDoesNotVouchForItsFounders`). An auditor that was down for longer than `--keep` does not fill that gap in its own file.

**Tests.** `TestAFoundersVerdictIsTiedThroughVerdictsThatHaveExpired`, which is restored, and `TestANewFolderFetchesTheExpiredHeadersOnce`.
