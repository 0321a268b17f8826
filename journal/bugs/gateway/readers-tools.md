# Common tools hung, deleted files or kept wrong ones

**Problem.** A model read through the gateway with the tools that researchers use. These faults needed no replaced file.

| tool | fault | cause | fix |
|---|---|---|---|
| Amazon's SDK for Go | 1.9 million requests for one empty file, until it was stopped | `http.ServeContent` ignores every range of an empty file, and the SDK asks until it gets a size or 416 | 416 for a range that begins after byte 0 |
| its newer transfer manager | downloaded nothing | 501 for `partNumber` | part 1 is the object |
| `wget --mirror` | kept the listing in place of a published `index.html` | it saves the listing under that name, and then asks only for a newer file | that file has no date over plain HTTP |
| s3fs | read a file from before 1970 as zeros | no object in S3 has such a date | dates begin in 1970 |
| `s5cmd sync --delete` | takes a file that is dated in the future for absent | it skips objects that are dated after its listing began | such a file is dated 1970 |
| `s5cmd sync --delete` | emptied its copy on a 503, with exit 0 | its own: it goes on after a failed listing | its listing waits until it can be answered; the manual still says to leave out `--delete` |
| `rclone sync`, `http` backend | deleted files whose `HEAD` got no answer | its own | it gets no listings, and has S3 |
| `publish` | left out every file of a git-annex data set, in silence | they are links | a link to a file of the folder is published as that file, and others are named |

Three small faults against RFC 9110 came from `http.ServeContent` too: a range's end above 2^63, a second line of `If-Match`, and a range in a `HEAD`. S3 takes that last one, so only plain HTTP ignores it.

**A wrong guess.** The manual first gave s5cmd's `--exit-on-error`. On a real mesh with two of four auditors down, s5cmd 2.3.0 then exited with 1, and had still deleted 20 of 20 files.
The gateway cannot tell that listing from one for `ls`, and answering it from an old verdict would call new files absent.

**What stops s5cmd.** Its source shows four answers that a gateway could give in an outage:

| answer | why it is or is not given |
|---|---|
| the code `AccessDenied` or `NoSuchBucket` | s5cmd exits with 1, but keeps the files only if the error comes before it has listed its own folder |
| 404 to `HeadBucket` | It asks that only if no region is set, and the gateway would call a folder absent with no proof. Not tried. |
| a broken connection | It deletes the files, as after any error. |
| none, until the mesh is back | **Chosen.** s5cmd has no timeout. |

s5cmd does not send its name, so the wait is for each listing of all keys, with no size of page, from version 1 of Amazon's SDK for Go. Other programs that ask so now wait too.
A gateway that is down can do nothing, and that stays a known issue.

**Not chosen.** An early date on each listing would also make wget fetch `index.html`. But wget skips an answer whose date is no later than its copy, so a second run would be likely to miss new files. That was not tried.

A link is followed one part at a time, since `link/..` is not where the link is. One whose way leaves the folder is left out even if it comes back, because the names do not say which folders outside are links.

**Tests.** `internal/gateway/tools_test.go`, `TestRangesOfAnEmptyFileEndAfterTheFirst`, `TestTheFirstPartIsTheWholeObject`, `TestAnObjectAndItsListingHaveOneDateBetween1970AndNow`, `TestConditionsAndRanges` and `TestALinkIsPublishedOnlyAsAFileOfItsFolder`.
