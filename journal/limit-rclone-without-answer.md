# A gateway that is down cannot keep rclone from deleting

rclone's `http` backend reads a listing, and then sends `HEAD` for each file. It takes a file whose `HEAD` gets no answer for absent.

**Two worlds.** In one the gateway stays up after the listing, and in the other it is killed then. It has the same inputs until that moment, and sends nothing afterwards.
Only refusing the listing saves the second world's files, and the first world needs the listing.

**This is no proof.** An independent check found that, against a mock, rclone 1.60 keeps its files and fails if the listing also links a subfolder. So a fix may exist. None has been tried in the gateway, and the bug is open.

**What was fixed.** [A gateway that is up, and in doubt](bug-rclone-deletes-in-doubt.md).

**Test.** `TestKnownBugRcloneDeletesAFileWhoseHeadGetsNoAnswer`.
