# The gateway mistook which download a range continued

**Found by** an independent test of the gateway's fixes, by a model.

**How it showed.** In three ways, each after a file was replaced. New boto3 downloads got 412 for a day, if a script had once read the old file's first line. A `head_object` by another script let a running `download_file` join two versions. Behind nginx, `wget -c` joined them once another reader had fetched the new one.

**Cause.** Three guesses in [the first fix](gateway-joins-versions.md): that a range to the end always resumes, though boto3's last piece is one; that `HEAD` starts a download over; and that a download which was sent whole has arrived, though a proxy may hold it.

**Fix.** A reader of the present version's pieces gets its last piece too. `HEAD` changes no reader's record. Downloads are no longer counted as ended.

**Cost.** For a day after a program last began the old version whole, it cannot resume a whole download of the new one without a condition, and must start over. A reader of ranges that never asks for the first byte gets 412 for up to an hour after it last read the old version, even after `HEAD`.

**Left open, and [fixed later](pieces-join-versions.md).** Two readers with one program and address send the same requests. Once one has read a range of the new version, the other's ranges pass. That now includes the rest of a broken whole download, which was refused before. Refusing it is what stopped the new boto3 downloads.

**Tests.** `TestAnAbandonedReadStopsNoNewDownloadInPieces`, `TestAHeadLetsNoReaderOfPiecesGoOnIntoANewVersion`, `TestADownloadThatAProxyTookWholeIsNotResumedIntoANewVersion` and `TestAReaderOfPiecesLetsNoOtherAtItsAddressJoinTwoVersions`.

**Since then,** [a published path keeps its bytes](../../decisions/published-paths.md). That ends this bug, and its fix and tests are deleted.
