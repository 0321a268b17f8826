# A bucket's copies were admitted lost on a maintenance page, an ignored range or a missing length

**Found by** an independent test of providers and connectors, by a model.

**How it showed.** Behind a gateway that did one of those, up to all 32 intact copies were admitted.

**Cause.** Only a 404 was checked against a listing. Any HEAD gave the size, and any body was taken for the range that was asked for.

**Fix.** A read that finds a copy missing, damaged or short looks again, after the bucket has shown its identity. The second look takes sizes and ETags
from listings, and believes no answer that differs. A whole object is skipped to the offset, and a HEAD with no length gives way to a listing.

**Cost.** A read that finds damage makes about five more requests. One that succeeds makes none.

**Tests.** `TestNoOtherPageMakesABucketsCopyLost` and `TestABucketIsServedThroughWhateverHTTPAllows`.
