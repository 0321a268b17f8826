# A job's process could read its parent's key

**Found by** a review of the project's own notes, by a model.

**How it showed.** It was not reproduced, since that needs a bug in wazero. A module that escaped the engine would have had its parent's rights, on every auditor that re-ran it.

**Cause.** The child process bounded only time and memory.

**Fix.** Before it reads its first order, the child loads a seccomp filter that `elastic/go-seccomp-bpf` assembles. It allows about 35 calls, and none names a file, a socket or another process. Landlock was not chosen: it needs a newer kernel, and must be enabled at boot.

**Cost.** One more library. macOS and emulators get nothing. An escaped module can still fork, since threads need `clone3`, whose flags a filter cannot see. Its children are confined too, but are not ended with it.

**Tests.** `TestAConfinedProcessCanReadNoKeyAndOpenNoSocket` and `TestEveryThreadOfAJobIsConfined` in `internal/challenge/sandbox`; `TestJobsAreConfinedInAProgramWithoutC` in `e2e`.

**A trap.** In systemd 252, `@system-service` lacks the call `seccomp`, so under the units that were shipped it would end every job. A program without C therefore loads the filter with `prctl` on each thread. One that is linked with C cannot, and needs the new units.
