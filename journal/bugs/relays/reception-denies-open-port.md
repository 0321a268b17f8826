# The reception's word alone unlisted an open port

- **Found by** a model, from the code, as what an [earlier fix](reception-lists-proxy.md) had left.
- **Showed:** if the reception failed the dial-back, or named another address, a daemon had only its relays listed.
- **Cause:** the daemon had no other evidence of its port.
- **Fix:** auditors try the direct way first. So a denied way stays for as long as anyone connects to the port from a public address, and goes after ten minutes with no caller.
- **Cost:** a port that has really closed stays listed for ten minutes longer, while relays carry the reads.
- **Left:** a provider that nobody calls has no such evidence: `TestKnownBugALyingReceptionUnlistsAPortThatNobodyCalls`. A dial-back by auditors would give it, and was not built.
- **Test:** `TestTheReceptionsWordAloneUnlistsNoPortThatIsCalled`.
