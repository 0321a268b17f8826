# Python's `strftime`, modes and `zoneinfo` differed from Linux's

**Found** by an independent test of jobs, by a model. A format with `%k` gave the empty string, so groups merged. Members of a tar file had mode 0, `import zoneinfo` failed, and `getcwd` kept `..`. A comparison with native Python also found that `Path.touch` set the time 0, and that any locale was accepted and ignored. The manual did not say that Python has 32 bits.

**Cause.** wasi-libc lacks glibc's directives, modes and locales, and reads missing times from address 0. Debian's `sysconfig` looks for another file name than the build writes.

**Fix.** `scripts/python-runtime.c` replaces those functions when the runtime is linked, and the file gets the other name. WebAssembly's 32-bit addresses fix the size of a `long`, and the engine has no 64-bit memory, so the guide and `--help` list what differs.

**Cost.** The archive must build and publish the runtime again. The comparison with native Python is not in CI, since building the runtime downloads Debian's source and takes two minutes.

**Test.** `TestPythonAnswersAsItDoesNatively`, with `-python`.
