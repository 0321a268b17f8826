# A relay that restarted while the auditors were down forwarded nothing

- **Found by** an independent test of the clients, by a model.
- **How it showed:** with no auditor running, `restore` gave 8 of 12 files after both of a provider's relays had restarted.
- **Cause:** the relay kept the providers' keys only in memory.
- **Fix:** it saves each new list in `--state`, and starts with the saved one, as if it had never stopped.
- **Cost:** a file of 72 bytes for each provider, written when the list changes.
- **Test:** `TestARelayThatRestartsWhileTheAuditorsAreDownKnowsItsProviders`.
