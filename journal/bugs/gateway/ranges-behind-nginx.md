# Behind a caching nginx, ranges gave wrong bytes

**Found by** an independent test of the clients, by a model.

**How it showed.** With `proxy_cache` and no fault, `aws s3 cp` wrote 36,777,216 bytes for a file of 20,000,000, and `rclone cat --offset` gave the file's start. After a replacement `wget -c` joined two versions. All exited with 0.

**Cause.** Such an nginx strips `Range` and the conditions, and applies them itself only to an answer that it may store. Paths have `no-cache`, so each range got the whole file, and those tools do not look at the status.

**Fix.** A whole file also has `X-Accel-Expires: @1`, which lets nginx store it as already expired. It is sent before `Cache-Control`. With nginx 1.22.1, `aws` and `rclone` then got the right bytes, and a replacement showed at once.

**Cost.** That nginx writes those files to its cache, to no use. It still fetches the whole file for each range.

**What no header can fix.** `wget` and `wget -c` reach the gateway as the same request. The first needs the new file. The second joins versions whether nginx cuts that answer or sends it whole. The manual says to cache only `/items/`.
Passing `Range` on with `proxy_set_header` worked for the tester, but is not advised: nginx could then store a part of an item under the key of the whole.

**Tests.** `TestNginxMayStoreAWholeFileAsExpiredAndNoPartOrError` and `TestKnownBugAProxyThatHidesRangesLetsADownloadResumeIntoANewVersion`. Neither runs nginx; the tester's script did.

**Since then,** [a published path keeps its bytes](../../decisions/published-paths.md). That ends this bug, and its fix and tests are deleted.
