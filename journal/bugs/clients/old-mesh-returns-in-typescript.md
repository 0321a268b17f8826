# The TypeScript verifier accepted an old mesh again after it was founded anew

- **Found by** reading it after the same bug was fixed in the Go client, by a model.
- **Showed:** the old auditors kept running. Their higher epoch replaced the new mesh's in the memory.
- **Cause:** only epochs were compared.
- **Fix:** a remembered head of another mesh refuses a genesis that began before that head's charter took force. The head already holds that epoch, so `Memory` and stored folders are unchanged.
- **Cost:** a memory that followed the old mesh through a change of charter made after the new one began refuses the new one too. Two processes that store both meshes' verdicts at the same instant are ordered by epoch alone.
- **Test:** "an old mesh stays refused once a later one is remembered" in `web/verifier/test/verifier.test.ts`.
