# A module could read a raw NaN, and get an honest provider convicted

**Found by** an independent test of jobs, by a model.

**How it showed.** A crafted module printed `0xffc00000` on amd64 and `0x7fc00000` on arm64. Four amd64 auditors barred an unchanged arm64 provider.

**Cause.** The rewriter adds two locals to each function, which hold a NaN before it is made canonical. Only the rewritten module is validated, so code that named those locals was accepted.

**Fix.** The rewriter refuses a local past the function's own, as it did for globals. The added type and function can still be named. They show nothing of the machine: the type is empty, and the function only pauses.

**Cost.** None. Such modules were never valid WebAssembly.

**Tests.** `TestAModuleCannotNameTheLocalsThatAreAddedToIt` in `internal/challenge/sandbox`.
