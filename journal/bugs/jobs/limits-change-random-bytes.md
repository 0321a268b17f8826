# `--time` changed a module's random bytes

**Found** by an independent test of jobs, by a model. So did `--disk` and `--out-dir`, against the guide.

**Cause.** Those flags give a job a manifest, which had another seed.

**Fix.** With no files and no seed, the manifest has the module's hash as its seed, and its clock starts at 1970.

**Cost.** Such a job's bytes differ from those that it had with an earlier client. A batch that began then keeps them.

**Test.** `TestAJobsLimitsChangeNeitherItsRandomBytesNorItsClock`.
