# Every job got the same random bytes

**Found by** a model that used jobs as a researcher would. **Fixed** for jobs of version 2.

**How it showed.** Forty Monte Carlo estimates with different arguments all gave one answer, since WASI's random bytes were zeros.

**Fix.** They come from ChaCha8, seeded by the module, the input and the arguments. The provider, the epoch, the nonce and the limits are left out, so a job that runs again elsewhere gives the same result, and two results can be compared.
A job of version 1 still gets zeros, or a re-run would convict its provider.

**Tests.** `TestRandomBytesDependOnlyOnModuleInputAndArguments` runs both engines. `TestAJobsRandomBytesNeverChange` pins the stream against a change in Go.
