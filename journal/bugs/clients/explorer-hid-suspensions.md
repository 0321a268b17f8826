# The explorer made providers that were down look well

- **Found by** an independent test in a browser, by a model.
- **How it showed:** the list showed a suspended provider as "passing". The overview said that nobody was suspended once the verdict had failed a provider that was still down.
- **Cause:** the list did not read the bulletin. The overview read only that, and a bulletin lists no failed provider as down.
- **Fix:** the list shows a fresh bulletin's suspensions, and the overview counts the failed providers beside them. It costs nothing.
- **Test:** `TestThePageDoesNotMislead`, which also checks the reason that the page gives for a provider with no copy left.
