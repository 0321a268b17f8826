# Under rules 7, `--local` gave other random bytes than the mesh

**Found** by an independent test of the recent fixes to jobs, by a model. It showed with `--time`, `--disk` or no input, and nothing warned. No release has this.

**Cause.** `--local` always used the sandbox of rules 8, whose [seed differs](limits-change-random-bytes.md) for a job with a manifest and no files. The client warned only of jobs with files.

**Fix.** A local job that reads from a mesh follows that mesh's rules. On a mesh with rules 7, every job with a manifest gives a warning.

**Cost.** A local job that reads nothing from a mesh still differs from its run under rules 7. Asking a mesh for its sake was rejected, since `--local` would then wait or fail with no network.

**Test.** `TestALocalJobOnAStoredItemIsTheOneThatTheMeshRuns` and `TestAJobWithNoInputWarnsThatRules7GiveItOtherRandomBytes`. `TestKnownBugALocalJobWithNoInputIsNotTheOneThatRules7Run` shows what is left.
