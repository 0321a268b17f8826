# Two things that retired keys leave undecidable

Let roster R sign epochs 1 to 9 and hand over to S. Later, a quorum of R's keys is stolen.

**A client that is shown only their history.** The thieves sign epochs 1 to 20 with no handover, and serve them at all addresses that the client knows.
In a second world R was never replaced, and honestly signed those same verdicts. The client has the same genesis, clock and answers in both. It must refuse in the first, and accept in the second.
Only an input that the thieves cannot make would help: a recent checkpoint from the archive, or keys that can no longer sign. Erasing a key at retirement does not bind a backup, or an operator who lies.
A client that reaches [any server with the true history](../bugs/auditors/rival-handover.md) in time is not misled.

We tried a checkpoint in its simplest form: a new client starts with a copy of the state folder of one that the archive trusts, and reaches only the thieves.
With a copy from after the handover it keeps the true verdict 4. With one from before, or with none, it takes their verdict 7.
So a checkpoint works, if it is renewed after each handover and comes by a way that the thieves do not control. Their servers would just withhold a published one, and nothing else of the archive's reaches a client but the genesis. We changed nothing.

**An old verdict behind a gap.** A client trusts S, and asks for verdict 3. No server has head 5. In one world R signed root X for epoch 3, and the thieves Y. In the other it is the reverse.
A server offers X with R's certificate. All that S has signed depends on epoch 3 only through the hash of header 5, and the client cannot tell what a hash was made from without that header.
The archive's changes name no verdict. So it must accept X in the first world and refuse it in the second, and can compute no difference.
The same holds if S has only grown so far that all of R's signers may be among its `f` liars.

That is a limit for a client, given the gap. Gaps could be made rarer, if every auditor and mirror fetched and kept all heads for good. That was [tried and undone](../bugs/auditors/expiry-breaks-the-chain.md), and would not bring back heads that have expired.

**Tests.** `TestKnownBugTheKeysOfARetiredQuorumCanMisleadANewClient` and `TestKnownBugARosterThatHasGrownDoesNotVouchForItsFounders`.
