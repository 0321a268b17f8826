# The gateway called a withdrawn version "not modified"

**Found by** an independent test of the gateway, by a model.

**How it showed.** After a file was republished with an equal or earlier time, `wget -N` and `curl -z` kept the old bytes, and `If-Range` with a date joined the two. The same test met an unknown range unit that got 416, an empty part for `-0`, and over S3 a refused bare ETag and ignored `response-*` parameters.

**Cause.** `Last-Modified` was the file's own time, which does not rise with each publication.

**Fix.** It is now when the gateway first served that version at that path. S3 keeps the file's own time, as its listings do, until the gateway has seen the path change. A date in the future matches nothing. Ranges are put in order before `http.ServeContent` sees them.

**Other ways.** These were reasoned, and not built. A time of publication in the tree of names would be the same at every gateway, but released clients refuse a longer value. The verdict's cutoff needs no state, but has every file fetched again each epoch. With no date, rclone's `http` backend would miss a replacement of equal size.

**Cost.** Plain HTTP no longer gives a download the file's own time, and `wget -N` fetches each file once more after the upgrade or the loss of the state folder. The first request after a replacement [may wait](gateway-second-per-file.md) for up to a second.

**Tests.** `TestADateStandsForOneVersionWhateverTheFilesOwnTimes`, `TestConditionsAndRanges`, `TestS3TakesABareTagAndOverridesButServesNoPage` and `TestCommonToolsNeitherJoinNorKeepAReplacedFileAcrossARestart`.

**Since then,** [a published path keeps its bytes](../../decisions/published-paths.md). That ends this bug, and its fix and tests are deleted.
