# A gateway that is down cannot keep rclone from deleting

rclone's `http` backend reads a listing, and then sends `HEAD` for each file. It takes a file whose `HEAD` gets no answer for absent.

**Two worlds.** In one the gateway stays up after the listing, and in the other it is killed then. It has the same inputs until that moment, and sends nothing afterwards.
Only refusing the listing saves the second world's files, and the first world needs the listing.

**This is no proof.** An independent check found that, against a mock, rclone 1.60 keeps its files and fails if the listing also links a subfolder.

**The attempt.** A wrapper around the gateway's handler added one link to each listing. It answered that folder with an empty page if a `HEAD` had come since the listing, and else with 503. With rclone 1.60.1:

| rclone ran | as now | with a link to `.checked/` |
|---|---|---|
| `sync`, and only `HEAD` failed | deletes, exit 0 | keeps the file, and fails |
| `sync`, and the gateway died at `HEAD` | deletes, exit 0 | keeps the file, and fails |
| the same with `--include /notes` | deletes, exit 0 | deletes, exit 0 |
| `lsf`, with no fault | right | lists a folder that is not published |
| `sync --create-empty-src-dirs`, with no fault | right | makes that folder |
| `sync --http-no-head`, with no fault | right | fails |

Seven other links were tried, for one that rclone follows and does not list. `./`, `../`, `.//` and `%2F` change nothing. `%2E/`, `%2E%2E/` and the file's own name with a slash are listed too.
It was not kept: every listing would be wrong, and a filtered sync would still delete. Refusing rclone all listings would end the bug, and with it `copy`, `ls` and `mount` by that backend, which the last release serves. The bug is open.

**What was fixed.** [A gateway that is up, and in doubt](rclone-deletes-in-doubt.md).

**Test.** `TestKnownBugRcloneDeletesAFileWhoseHeadGetsNoAnswer`.

**Since then,** [rclone's `http` backend gets no listings](readers-tools.md). That ends this bug, and the answers 202 and 409 are deleted.
