# `rclone sync` deleted files when the gateway was in doubt

**Found by** the gateway's author, a model, against a mock.

**How it showed.** With its `http` backend, rclone deleted the local copy of a file whose `HEAD` got 503, and exited with 0.

**Cause.** That backend leaves out of its listing each file whose `HEAD` fails in any way. Its source has no status that it reports.

**Fix.** In doubt, the gateway answers rclone's `HEAD` with 202, and no size or date. rclone then asks for the file, gets 503, keeps its copy and fails.

**Cost.** The gateway goes by `User-Agent` here, since other programs must get their 503. [One case remains](rclone-without-answer.md).

**Tests.** `TestRcloneDeletesNothingWhenTheGatewayFallsIntoDoubt`.

**Since then,** [rclone's `http` backend gets no listings](readers-tools.md). That ends this bug, and the answers 202 and 409 are deleted.
