# A gateway cannot recognize the resumption of a download that it never saw

**Two worlds.** A path had version A, and now has B. In one world a reader got the start of A from another gateway, or with another program, and asks for `bytes=N-` with no condition.
In the other a reader that has nothing wants the end of B, and sends the same request. The gateway's state and inputs are the same. The first needs a refusal, and the second the bytes.

**What was fixed.** [Downloads that it did see](gateway-joins-versions.md), also across a restart and among gateways with one state folder.

**Test.** `TestKnownBugADownloadThatAnotherGatewayBeganIsResumedIntoANewVersion`.

**Since then,** [a published path keeps its bytes](../../decisions/published-paths.md). That ends this bug, and its fix and tests are deleted.
