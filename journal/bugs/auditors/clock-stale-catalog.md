# After a wrong clock was put right, an auditor audited an old catalog, or never pruned its log

**Found by** an independent test of agreement and recovery, by a model.

**How it showed.** An auditor whose clock was a day ahead at an adoption went on naming the version before, and fell to trust 0. One batch signed under such a clock kept every later file of the log.

**Cause.** The end of the providers' notice was stored by the wrong clock. The log is deleted from the front only, and that batch held the front.

**Fix.** A notice also has its monotonic time, and ends by the earlier of the two dates. Once more than four spent segments wait behind live ones, those are copied up over them, so numbers still have no gaps.
A crash meanwhile leaves one segment twice, which is read once.

**Tests.** `TestANoticeGivenUnderAWrongClockEndsWhenItIsPutRight` in `internal/auditor`; `TestRecordsFarAheadDoNotKeepLaterSegments` in `internal/auditor/store`.

Each file with a record from far ahead still stayed until that epoch, which was [fixed later](../jobs/voided-records-stay.md).
