# A job's process could read its parent's key

**Found by** a review of the project's own notes, by a model.

**How it showed.** It was not reproduced, since that needs a bug in wazero. A module that escaped the engine would have had its parent's rights, on every auditor that re-ran it.

**Cause.** The child process bounded only time and memory.

**Fix.** Before it reads its first order, the child loads a seccomp filter that `elastic/go-seccomp-bpf` assembles. It allows about 35 calls, and none names a file, a socket or another process. Landlock was not chosen: it needs a newer kernel, and must be enabled at boot.

**Cost.** One more library. macOS and emulators get nothing. An escaped module can still fork, since threads need `clone3`, whose flags a filter cannot see. Its children are confined too, but are not ended with it.

**Tests.** `TestAConfinedProcessCanReadNoKeyAndOpenNoSocket` and `TestEveryThreadOfAJobIsConfined` in `internal/challenge/sandbox`; `TestJobsAreConfinedInAProgramWithoutC` in `e2e/install`.

**A trap.** In systemd 252, `@system-service` lacks the call `seccomp`, so under the units that were shipped it would end every job. A program without C therefore loads the filter with `prctl` on each thread. One that is linked with C cannot, and needs the new units.

**Later: jobs are refused where there is no seccomp.** Refusing to start would have turned an upgrade into an outage of storage. So a daemon goes on serving, and answers jobs with 403.
An auditor abstains, and does not even fetch inputs: if it only failed each run, it would doubt every honest accuser. Neither path has been run on macOS. A daemon under qemu, which has no seccomp, gave the 403, and `TestAuditorsThatRunNoJobsAccuseNobody` covers the auditor's side.

**Later: the filter let a job start processes.** A test process forked while confined, and `clone3` reached the kernel. The parent kills only its own child, so a fork would have outlived the job.
Now `clone` needs `CLONE_THREAD` and no new namespace, and `clone3` gives `ENOSYS`. Killing the process group was the other option. With no forks the group has one member, and its number could be another's once that has been reaped, so that was left out.

**Later: three calls differ from what the manual said.** A test module showed that sleeping until a time and polling standard output give `ENOTSUP`, that the latter moves the clock by 292 years, and that CPU clocks give `EINVAL`.
Signed results depend on that, so it stays. The manual now says so, and `TestAJobSeesNothingOfItsHost` fails if an upgrade of the engine changes it.
