# Restored auditors lost certificates across a change of roster

**Problem.** Seven real auditors, all restored after their roster grew from four, certified a second root in two ways.

1. A mirror sent head 4 and the handover, head 3, but not the new charter. The auditors had verdict 1, whose roster signed head 3. They took the archive's word, and signed epochs 2 to 4 again.
2. One auditor had verdict 1, and had verified heads 3 and 4. Its downloads stalled. The other six had verdict 3, reached both of its ports, and signed epoch 4 again.

**Causes.** The pool reported handovers only when a whole walk had succeeded. The simulation could not show that, since its host always has the whole path.
An auditor passed on only the certificate that counted under its own last verdict, which was no news to peers with a later one.

**Fixes.** The pool offers a handover as it arrives, if it claims a charter that the trusted verdict names. Offering every handover would let one server make the auditor keep and check 10,000 forgeries.
The header of `v1/latest` now also carries up to seven later verified certificates.

**Left.** A report on the peer port still carries one certificate, since more would change its format.
A head of an unknown roster that comes without its handover cannot be checked, and stops nobody.

**Tests.** `TestRestoredAuditorsKeepAHandoverWhoseHeadCannotBeChecked` and `TestARestoredAuditorPassesOnAHeadThatItVerifiedThroughAHandover`.
