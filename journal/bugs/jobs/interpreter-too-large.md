# A cheat was never convicted on a module that was too large to interpret

**Found by** an independent test of jobs, by a model.

**How it showed.** With a 7.6 MB module, every auditor saw the wrong result, and none voted.

**Cause.** A result that the compiler does not give is tried on the interpreter too. If that ran out of memory, the re-run gave no result.

**Fix.** The compiler then decides, as it does if the interpreter runs out of time or stack. A provider's interpreter has the same limit. It costs nothing.

**Test.** "too large to interpret", in `TestAResultThatEitherEngineGivesIsRight`.
