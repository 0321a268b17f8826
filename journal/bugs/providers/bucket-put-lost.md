# An upload to a bucket was confirmed on any status 200

**Found by** an independent test of providers and connectors, by a model.

**How it showed.** nginx showed a maintenance page for 2 s during `archive place`. Up to 3 of 122 copies were confirmed and listed, and were not in the bucket.

**Cause.** The daemon took the PUT's status for proof.

**Fix.** After each write it lists the key, and compares the size and the ETag. A listing must be XML with the right root element, and so must the end of an
upload in parts.

**Cost.** One listing for each object written. Listings must show a write at once.

**Tests.** `TestAnUploadToABucketIsConfirmedOnlyOnceItIsThere`.

**Not taken.** Requiring an ETag, or a HEAD afterwards, is not enough: a static page has an ETag and a length of its own.
