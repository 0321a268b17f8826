# A newcomer counted as ready even if it could reach nobody

**Found by** a model, in reading the code.

**How it showed.** In a test, two newcomers that could not dial replaced two of four auditors. The change was adopted, and verdicts stopped.

**Cause.** The probe checked only that a newcomer answered. Of each pair only one dials, so one that cannot has half of its peers.

**Fix.** A seat must be connected to the auditor that judges it, and its own list of unreachable peers must leave it a quorum of those that are ready. That list now has keys, and covers the pending roster.

**Cost.** A newcomer must have imported the change before it is ready.

**Test.** `TestNewcomersThatCanCallNobodyAreNotReady`.
