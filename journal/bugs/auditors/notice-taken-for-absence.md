# A passing notice counted as the end of a mirror's history

**Found by** an independent test of the clients, by a model. It came with the fix for sites that answer unknown paths with their front page.

**How it showed.** A gateway answered one request with "Busy, try again" and status 200. `mirror` exited with 0, without that epoch.
Separately, a front page that began with a byte order mark was not known as a page, so `show` and `get` failed through that mirror.

**Cause.** A page meant absence if the site then served its latest verdict, which it also does once a notice has passed.

**Fix.** The file is then asked for again, in Go and TypeScript, and is absent only if a page comes again. The mark is skipped.

**Cost.** One more request for each file that such a site lacks. A lasting notice that spares only a cached `v1/latest` still looks like such a site.

**Tests.** `TestANoticeThatPassesIsNoEndOfHistory`, its twin in `web/verifier/test/site.test.ts`, and `TestAPageMayBeginWithAByteOrderMark`.
