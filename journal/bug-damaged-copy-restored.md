# A copy that is damaged in the middle was marked restored

**Found by** an independent test of the journal's admissions, by a model.

**How it showed.** A lost copy of 4 MiB came back to a stock server from a backup with 4 KiB of zeros. It passed in six of six verdicts, `repair` forgot it, and `get` failed.

**Cause.** A restoration was tested by two to four chunks.

**Fix.** The copy is read whole. Over `f` voters that each read 160 MB would take 20 GB from the provider, so that depends on its size.

- Up to `32 MiB / n`, the accuser and every voter read it in one read. No liar can restore it.
- A larger one is read whole by its accuser. Since that may be a liar, about four auditors read it again after the verdict. One that meets damage halves the range down to a chunk, and claims that.

At most eight auditors begin such reads at a provider in an epoch, and each reads one copy at a time, so a disk that comes back is not downloaded by the whole roster at once.
A long read keeps none of the provider's room while it lasts. Otherwise a cheat could drip one, and so hold off the rechecks of its other losses.

**Cost.** A restoration takes up to 32 MiB from its provider, or for a large copy about five times its size. Eight readers can claim 16 large copies an epoch for each run.

**Left.** A liar restores a large damaged copy for one verdict. With `f` liars on a large roster, no honest auditor reads it afterwards about one time in 25, by calculation.
Its damage is then as well hidden as in a copy that was never lost.

**Tests.** `TestACopyThatIsDamagedInTheMiddleIsNotRestored`, `TestALiarRestoresADamagedCopyForOneVerdictAtMost`, `TestFewAuditorsReadAProvidersLargeCopiesAtOnce`, `TestALongChallengeVerifiesEveryByteAndKeepsNone`.
