# An S3 error inside a 200 cut an inventory short

**Found by** an independent test of providers and connectors, by a model.

**How it showed.** The second page of a listing was an `<Error>`. `provider hash` replaced an inventory of 1,100 rows by one of 1,000, and exited with 0.

**Cause.** The S3 client takes any XML for an empty last page.

**Fix.** The transport checks the root element of each listing. An object that is hashed must also have its listed size and ETag.

**Cost.** None was measured.

**Tests.** `TestHashingABucketBelievesNoOtherPage`.

**Failed attempt.** Checking the root of every document broke SeaweedFS, which answers a request for the region with a root of its own.
