# Under rules 7, `--local` gave other random bytes than the mesh

**Found** by an independent test of the recent fixes to jobs, by a model. It showed with `--time`, `--disk` or no input, and nothing warned. No release has this.

**Cause.** `--local` always used the sandbox of rules 8, whose [seed differs](limits-change-random-bytes.md) for a job with a manifest and no files. The client warned only of jobs with files.

**Fix.** A local job follows the rules of the mesh whose genesis is at hand. It asks only if the job has a manifest and the mesh was founded before rules 8. After 5 s with no answer it warns, and uses the rules of the genesis.

A first fix followed the mesh only if the job read from it, and warned otherwise. That left `df57152e`'s users with a wrong comparison.

**Cost.** Such a local job makes a few requests, and waits up to 5 s with no network. With no genesis there is no mesh to follow, and the job has rules 8.

**Tests.** `TestALocalJobOnAStoredItemIsTheOneThatTheMeshRuns`, `TestALocalJobThatReadsNothingFromTheMeshIsTheOneThatTheMeshRuns` and `TestALocalJobRunsUnderTheRulesOfItsGenesisIfTheMeshDoesNotAnswer`.
