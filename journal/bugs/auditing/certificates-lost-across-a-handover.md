# Restored auditors lost certificates across a change of roster

[bug-sender-chose-the-certificate.md](../auditors/sender-chose-the-certificate.md) supersedes the rules here for which certificates are passed on.

**Problem.** Seven real auditors, all restored after their roster grew from four, certified a second root in two ways.

1. A mirror sent head 4 and the handover, head 3, but not the new charter. The auditors had verdict 1, whose roster signed head 3. They took the archive's word, and signed epochs 2 to 4 again.
2. One auditor had verdict 1, and had verified heads 3 and 4. Its downloads stalled. The other six had verdict 3, reached both of its ports, and signed epoch 4 again.

**Causes.** The pool reported handovers only when a whole walk had succeeded. The simulation could not show that, since its host always has the whole path.
An auditor passed on only the certificate that counted under its own last verdict, which was no news to peers with a later one.

**Fixes.** The pool offers a handover as it arrives, if it claims a charter that the trusted verdict names. Offering every handover would let one server make the auditor keep and check 10,000 forgeries.
The header of `v1/latest` now also carries up to seven later verified certificates.

**Tests.** `TestRestoredAuditorsKeepAHandoverWhoseHeadCannotBeChecked` and `TestARestoredAuditorPassesOnAHeadThatItVerifiedThroughAHandover`.

## Three leads that those fixes left

**The peer port (fixed).** Case 2 still gave a second root if the six reached only the first auditor's peer port: in 2 of 2 runs of real auditors, and in 0 of 3 after the fix.
The wrong guess was that a report needed room for more certificates. A peer's report names its last verdict, so the reply can carry the first certificate after that.
The latest would not do, since it may lie beyond another handover. The test is `TestAPeerPastTheHandoverIsToldOfTheHeadAfterIt`.

**The inbox (fixed).** It dropped, unchecked, any certificate below a server's highest. So a retired quorum's forgery, passed on by an honest auditor, hid the true one that this auditor sent later.
It now keeps the highest and the last. Keeping only the last would lose a head that the next verdict makes checkable. The test is `TestAServersHighestCertificateDoesNotHideItsNextOne`.

The sender has the same flaw, which is open: while a forgery counts for it, it passes on nothing earlier. Sending a few more would not cure that, since retired keys can forge any number.
The test is `TestKnownBugARetiredQuorumsForgeryIsPassedOnInPlaceOfATrueHead`. Both flaws were shown only in unit tests.

**A head without its handover (a limit).** Seven real auditors were all restored to verdict 1, and a mirror served head 4 and nothing else. `submit` gave the word, and epochs 2 to 4 got second roots.
This is the [documented risk](../../../docs/operating/operations.md#restoring-from-a-backup) of `submit` after restoring every auditor. Anyone can make up a roster and its head, so waiting for such a head would let one server stop the mesh.
`TestAHeadOfAnUnknownRosterDoesNotOverruleTheArchivesWord` pins that. Checking the head against the catalog's rosters would narrow the limit, and was not tried.
