# One reader of pieces joined two versions

**Found by** an independent test of the clients, by a model.

**How it showed.** A file was replaced under a download, and the connections broke once. boto3 1.26 ended with 611 kB of the old file and 8,388 kB of the new. rclone 1.60, whose address changed, had 11 and 13 MB. Both exited with 0.

**Cause.** Two more guesses, after [those three](gateway-mistakes-readers.md): that a range from the first byte starts a download over, though a retry is the same request; and that a reader of pieces keeps its address. The first also let one reader clear the way for another behind a proxy.

**Fix.** The gateway no longer guesses that a download has ended or started over. Each answer records which ranges its download may go on to ask for: any after a range, and the rest after the whole file. While such a record of another version is young, that program gets no such range, at any address.
Only time ends a record, and it counts from the end of the answer. Refused requests do not prolong it. Checking and recording a piece are one step.

**Other ways.** These were reasoned, and not built. Refusing a first piece once fails with the tool's next retry, or a second reader. Counting a download as over once all its pieces are sent fails when a proxy or a socket holds them. Both would have cost less.

**Cost.** For an hour after a program last read the old version in ranges, its new downloads in ranges get 412 too, from anyone, unless they send `If-Match`. That hits Debian's boto3 above 8 MiB, and rclone above 250 MiB or in a mount. The whole file is always served.

**Still open.** boto3's last piece has the form of a resumption, and passes if it begins where this address's furthest piece ends. A whole download that broke at that very byte passes too. Refusing both would stop boto3 for a day.

**Tests.** `TestNoOrderOfPiecesRetriesAddressesAndReplacementsJoinsTwoVersions`, which failed at its first seed, the others in `internal/gateway/resume_test.go`, and `TestKnownBugADownloadThatBrokeWhereAPieceEndsIsTakenForALastPiece`.

**Since then,** [a published path keeps its bytes](../../decisions/published-paths.md). That ends this bug, and its fix and tests are deleted.
