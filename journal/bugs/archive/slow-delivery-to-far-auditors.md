# A small change took seconds to reach far auditors

**Found** by the laboratory's first full run with the archive's own delivery. With 300 auditors up to 200 ms away, a change of 24 kB reached a quorum after 3.6 to 5.4 s. The first upload of each change of 1.3 MB was cut off.

**Cause.** The archive sent to 32 auditors at a time, however idle its link was, so a quorum took seven turns. And the first auditor, which gets a change before the others, had 3 s for an upload that needs 5.2 at 2 Mbit/s.

**Fix.** An upload that ends in a part of two seconds opens as many places as would still end in that time, up to eight. By calculation a quorum then takes two or three turns. The first auditor's time grows with the change, by up to 10 s.

**Cost.** The others begin later. With 16 auditors and 2 Mbit/s for each upload, the first had 1.3 MB after 5.7 s and not 7, and a quorum after 12.8 s and not 7.1 (single runs on a busy machine). A first auditor that stalls holds a large change up for 13 s and not 3.

**Left.** The archive still uploads to a whole quorum itself. If all uploads share 2 Mbit/s, 1.3 MB takes 17 minutes to reach 201 auditors that way (calculated), though they get it sooner from the first.

**Tests.** `TestMoreAuditorsAreSentAChangeAtOnceOnlyIfUploadsAreQuick` and `TestTheFirstAuditorHasTimeToTakeAChangeOverASlowLink`.
