# After many changes of charter, a new provider never followed the mesh

**Found by** an independent test of the operator's procedures, by a model.

**How it showed.** After 150 changes, a new daemon that was 250 ms from the auditors refused every upload, since it had seen no verdict. By the code, nobody new could follow a mesh after 10,000 changes.

**Cause.** Each change costs two round trips. The daemon gave an attempt one minute, and kept nothing of it. The fixed limit on a chain's length was there to stop a server that makes up heads.

**Fix.** Only stalls end an attempt, and [verified handovers are kept](../clients/search-cut-short.md). While one server leads a long walk, those that failed are asked again every 20 s, in case it is lying.
The limit, in Go and TypeScript, is now one head for each epoch that has passed, plus 10,000.

**Cost.** None. The walk is as slow as before, and a process that is restarted during it begins again.

**Tests.** `TestADaemonFollowsAMeshWhoseHistoryTakesLongToFetch` in `internal/provider`; `TestAWalkIsAsLongAsTheMeshIsOldAndNoLonger` in `internal/access/remote`; `web/verifier/test/follow.test.ts`.
