# Relays dropped a retired provider that was still challenged

- **Found by** an independent record of a mesh under load, by a model. A relayed volunteer that verdict 7 retired was suspended in epoch 8.
- **Cause:** a verdict's rows come from the newest catalog that it adopts, but challenges follow that catalog only two epochs later. Relays took the row for the end of all challenges.
- **The same mistake** was in "you may switch off". It waited for a retired row with no runs. A provider whose first copies take force just as it is retired has such a row, and is challenged in the next epoch.
- **Fix:** a relay keeps each provider that a change names until that change has been in force for an epoch. A leaver is told only once two verdicts in a row show it retired. Neither keeps state, so both hold after a restart.
- **Option that lost:** keeping retired rows that have runs. It misses the same quick leaver.
- **Tests:** `TestARelayKeepsARetiredProviderWhileItIsChallenged`, `TestALeaverIsNotChallengedAfterItIsToldToSwitchOff`.
