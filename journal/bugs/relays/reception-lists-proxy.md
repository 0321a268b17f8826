# The reception's word alone changed a provider's address

- **Found by** a review of the project's notes, and reproduced on real processes by an independent test, by a model.
- **Showed:** a proxy on the line to the reception changed `seen`. The provider was listed at a forwarder, and failed 8 of 10 epochs.
- **Cause:** `seen` is unsigned, and the dial-back passes through any forwarder. The signed list of relays had no date.
- **Fix:** a new direct address must be an interface's or the router's, or be seen by more than `f` auditors. The daemon takes the relays from its verdict, if that has any.
- **Cost:** one request to each auditor for a new address. Behind a port that was forwarded by hand, a daemon needs upgraded auditors or `--url`. Someone who controls all of a daemon's line can still forge the answers of auditors that have no HTTPS, but can fail the provider anyway.
- **Test:** `TestTheReceptionsWordAloneListsNoAddress`, `TestAnAddressNeedsMoreAuditorsThanMayLie`, `TestAnOldListOfRelaysCannotBeReplayed`.
- **Options that lost:** keeping the listed address while it works relies on the reception's test, and does nothing for a first join. Signing `seen` would still trust the reception.
- **A failed attempt:** the list of relays first got a field with its date. An independent test of the fix, by a model, found that released daemons refuse unknown fields, and so got no relays at all. The field is gone (`TestTheListOfRelaysHasOnlyItsReleasedField`). A changed list now waits for the next verdict, and an old one can still be replayed once every relay is withdrawn.
