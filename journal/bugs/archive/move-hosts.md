# Moving auditors to new machines with `archive update` stopped the mesh

**Found by** an independent test of the operator's procedures, by a model.

**How it showed.** Two of four operators started new machines with new keys under their old names, and kept the old ones running.
The change was adopted, and no verdict followed. One mover was enough with another auditor down.

**Cause.** The epoch after the adopting verdict is still signed by the old keys. Peers kept one connection for each ID, at the newest address,
which led to a process with no seat in that epoch. The pool of URLs dropped the old machines in the same way, and the archive took an old machine's answer for its successor's.

**Fix.** An ID belongs to the process that has its key in the epoch that closes next. The other machine *stands by*: it is connected under its own key and
exchanges pings, so it can be judged ready and can audit ahead, but no message passes until its epoch is the next. The pool keeps both URLs, and the archive counts a seat by its own URL.
Released programs still dial only the newest address, so a move waits unless a quorum stays in place or a quorum has upgraded.

**Cost.** One more connection for each mover. A new machine serves no clients, and sends no batches, until the old one's last epoch is final.

**Tests.** `TestAuditorsMoveToNewMachinesWithNewKeys`, `TestAStandbyIsConnectedButHeardOnlyOnceItTakesOver` and `TestTheMachinesThatAuditorsLeaveDoNotAnswerForTheirNewOnes`.

**What failed or lost.** At first an old machine never named the change, since it is not connected to its own successor. The mesh ran on, so a check for verdicts alone passed; the tests also require the new roster to sign.
Passing both machines' messages to the protocol under one ID would let the new one answer the start-up question for an epoch that it knows nothing of.
