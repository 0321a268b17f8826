# A cancelled leave kept an old address listed for up to an hour

**Found** as a lead from a tester's reading of the code, by a model, and confirmed by a test of the folder's state.

**Cause.** The archive refuses a new address from a retired provider, and the daemon repeats a refused address only after an hour. `leave --cancel` lists the provider again at its old address, without dialling it. So one that had moved meanwhile could not be reached for the rest of that hour. It held no copies, so that cost only time.

**Fix.** A granted cancellation forgets the refusal, and the daemon asks at its next look. The old address is still listed until that is answered. An address that the user chose must be set again.

**Test.** `TestADaemonThatMovedWhileRetiredAsksForItsAddressOnceItsLeaveIsCancelled`.
