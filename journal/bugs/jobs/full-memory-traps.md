# A job trapped with all of 4 GiB

**Found** by an independent test of jobs, by a model. Once a module had 65,536 pages, each access trapped, and two providers confirmed that.

**Cause.** wazero's compiler loads a memory's length as 32 bits.

**Fix.** The client asks for one page less. The sandbox is unchanged, so that earlier jobs re-run as they ran.

**Cost.** A client of an earlier release can still ask for all pages.

**Test.** `TestAJobGetsNoMoreMemoryThanCompiledCodeCanAddress`.
