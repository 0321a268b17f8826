# Restarts prolong lost state

- **Found by** a reading of the code, by a model. It is open.
- **Shows:** an auditor that lost its disk, and then restarts in every epoch, has lost state for as long as that goes on. So each start needs answers from a quorum of others. No answer is wrong, and two epochs without a restart end it.
- **Cause:** a start that finds the note of lost state for one open epoch writes it for both.
- **Not taken:** keeping the note to its own epoch. By our reasoning, a crash between a verdict and the note for the epoch that it opens would then leave that one unmarked, though the auditor may have voted in it.
- **Test:** `TestKnownBugAnAuditorThatRestartsInEveryEpochKeepsItsLostState`.
