# A convict got copies and shards

**Found** by the developers, for whole copies with no verdict, and an independent record of requests, by a model, for shards.

**Cause.** Convictions were taken only from a verdict, and four places each had their own test of a target.

**Fix.** One test reads the catalog: a target is in service, has not asked to leave, and is no convict. It applies when a provider is chosen, before an upload, and at signing.

**Test.** `TestAConvictGetsNoCopyThoughNoVerdictShowsItsConviction`, which was a known bug's test, and `TestAProviderThatIsConvictedDuringTheUploadGetsNoShard`.
