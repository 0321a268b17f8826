# `wget` and `rclone` joined two versions of a file

**Found by** an independent test of the gateway, by a model.

**How it showed.** The archive dropped a file during a download, and published another at its path. The gateway broke the connection. Both tools resumed, got the rest from the new file, and exited with 0.

**Cause.** An answer is many reads, and each proved the item under the latest verdict. `client.File` did the same. And neither tool says which version it resumes, so any other break did the same harm.

**Fix.** An open item keeps its last holders when a verdict drops it, and takes only their addresses from that verdict. The gateway opens the item before it sends a byte, even from its cache.
For real breaks it records which version each program at each address has read, and which it last downloaded whole ([at first](gateway-mistakes-readers.md), only if that had not ended). A range with no condition gets 412 if it may continue another version.
The record is a hash table in a sparse file, so it is bounded, outlasts a restart, and can be shared.

**Other ways.** These were reasoned, and not built. A redirect to the ID breaks `curl` without `-L`, and S3 clients. Answering a range with the whole file does not help a tool that skips what it has. Refusing all ranges of a replaced path stops readers that never saw the old version.

**Cost.** A request by path makes two to six small locked reads of that file, and writes what has changed. A new download of 1 MiB or more waits for one sync. Some harmless ranges get 412 after a replacement. [One case remains](resume-elsewhere.md).

**Tests.** `TestDroppingAFileBreaksNoRunningDownload`, `internal/gateway/versions_test.go`, and with the real tools `e2e/archive/gateway_versions_test.go`.

**Since then,** [a published path keeps its bytes](../../decisions/published-paths.md). That ends this bug, and its fix and tests are deleted.
