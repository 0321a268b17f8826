# A true head did not reach the restored peers that could check it

**Found by** the author of [an earlier fix](sender-chose-the-certificate.md), a model.

**How it showed.** A quorum was rolled back whole, and its only source was an auditor from before a change of roster. That one lacked the new charter, or had six forged histories beside the true one. It did not send the true head, so the quorum could sign its epoch again.

**Cause.** The sender chose certificates without knowing what the receiver can check.

**Fix, in part.** A request for the latest head now names the asker's last verdict and its two charters. The answer adds up to four certificates of heads under those charters, verified ones first.
A forged roster has another hash, so it takes no place. This uses HTTP because a starting auditor waits for every server there, and on the peer port only for a quorum.

**Cost.** A header of about 160 bytes on those requests. Earlier releases ignore it, and read only the first eight certificates, which are as before.

**What is left.**

- The heads are kept in memory. After a restart the sender has them again only if its source still serves them. Storing them was not built, and nor was the same for the peer port.
- Four or more lying servers can crowd out a head that the sender cannot verify. It cannot tell theirs from the true one, and an answer has bounded room.
- A quorum that reaches no source at all [cannot be helped](../../limits/unnoticed-old-disk.md).

**Tests.** `TestAnAuditorPassesOnTheHeadsThatTheAskerCanCheck`. `TestKnownBugManyForgedRostersCrowdOutATrueHead` and `TestKnownBugAHeadThatCannotBeVerifiedIsNotPassedOn` show the first part that is left.
