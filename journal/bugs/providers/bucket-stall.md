# A stalled body from a bucket hung `provider hash`

**Found by** an independent test of providers and connectors, by a model.

**How it showed.** One body stopped halfway, and the command still waited after 240 s.

**Cause.** Only answers of up to 64 KiB were guarded against stalls.

**Fix.** A read of any body ends after 30 s with no byte, and the rest is asked for by range. A second answer in a row with nothing fails that object.

**Cost.** None.

**Tests.** `TestAStalledBodyEndsButASlowReaderIsWaitedFor` and `TestHashingGoesOnWhereABucketsAnswerBrokeOff`.
