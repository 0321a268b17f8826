# Relays knew no providers in a mesh founded after a change of key

- **Found by** an independent test of the operator's tools, by a model.
- **Showed:** the archive had once rotated its key, and founded its mesh anew. A sound provider that only relays reach failed the first two verdicts, unpaid.
- **Cause:** until there is a verdict, a relay reads the chain from change 1. It expected the key of the genesis there, took the real change for a forgery, and so listed nobody.
- **Fix:** the changes up to the founding are known by their hashes, back from the genesis. The other readers of unadopted changes start from a verdict, with the key of that same version.
- **Cost:** a relay that starts before the first verdict reads each earlier change's header once more, and takes no tunnel until auditors have the founding catalog.
- **Test:** `TestARelayKnowsProvidersThatAKeyListedWhichWasRetiredBeforeTheFounding`.
