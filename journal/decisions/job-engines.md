# A result is wrong only if no engine that a provider may use gives it

> Modules are compiled only on amd64, and a result is wrong only if neither engine gives it.

## Problem

wazero 1.12's compiler for arm64 miscompiles integer remainders when registers run out. An honest provider there signs a wrong
result, auditors on amd64 rightly find it wrong, and the provider is barred. The old test on arm64 compared four fixed modules,
none of which had more live values than registers.

`BenchmarkMiscompiled` in `internal/challenge/sandbox` generates programs with 30 live integers, and counts those on which the compiler and the interpreter differ:

| compiler | wrong |
|---|---|
| amd64 | 0 of 5,000 |
| arm64, under qemu | 38 of 2,000 |

## Options

| | why not |
|---|---|
| rewrite `a % b` as `a - a/b*b` before compiling | Mends this bug, and leaves the next one to convict someone. Not built. |
| auditors confirm with the interpreter | It agrees with amd64 here, so the arm64 provider is still convicted. It protects providers only from the *auditors'* compilers. |
| a record names its processor, and only auditors of that kind judge it | A cheat names the rarest kind. |
| providers run both engines, and sign only if they agree | Every job at the interpreter's speed. |
| **providers use only engines that an amd64 auditor can run, and either one's result is right** | Chosen. |

The first guess was the second row, until we asked whose compiler was wrong. An auditor cannot reproduce a bug in a compiler for
another processor, so the only sound choice is that no provider uses one.

That leaves the cost of the second opinion. The interpreter counts words at 2.4 MB/s against the compiler's 171 (`BenchmarkInterpreter`
and `BenchmarkWordCount`, one core of a busy machine), so a 10 s job would take 12 minutes, and a claim lasts four epochs. But a provider that
interpreted had only `job_ms` itself. If the auditor's interpreter is not done in three times that, the provider must have compiled,
and the compiler's result decides. A second opinion is asked only on a mismatch, so slander does not cause one.

## What it costs

Providers on arm64 are 70 times slower at jobs. At the default 10 s they count words in about 24 MB, and larger jobs move to another
holder. That is a real loss for small boards, and we preferred it to barring them at random. Auditors on arm64 only interpret, so they cannot vouch for an amd64
compiler's bug, and time out on long jobs; the rule needs most auditors on amd64.

## Python on both engines

`TestPythonRunsAlikeOnBothEngines` runs 13 scripts on CPython with each engine, on amd64. They cover floats with NaNs and subnormals, hashes of strings and the order of sets, random numbers, clocks, files, exceptions, exhausted memory, both quotas and two traps.
Equal outputs could hide two runs that part ways. So it also compares each call to the host, with its arguments and the fuel that is left, and a checksum of the whole memory at the last write.

Twelve agreed in all of that, so nothing needed a fix. The thirteenth takes `repr` of a list nested 100,000 deep. The compiler traps when Python's stack in memory runs out, and the interpreter runs out of its own 2,000 frames first.
That is no result, so it accuses nobody, and a provider that interprets passes the job on. A list nested 900 deep works on both.

The test needs a runtime, which takes a download from Debian, so CI skips it. It was not run on arm64.

## Time spent waiting for input

Raising the input limit from 64 MiB to 1 GiB, for items of 160 MB, showed a second hole. A provider reads its disk, and an auditor a
network: at 10 MB/s every re-run would have timed out, and a timeout accuses nobody. The job's timer now stops while it waits for input.
