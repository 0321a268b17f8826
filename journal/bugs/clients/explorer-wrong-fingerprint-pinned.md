# The explorer called a wrong fingerprint pinned, and showed a raw error for a wrong server

- **Found by** an independent test in a browser, by a model.
- **How it showed:** the green "Pinned" stayed beside a refusal, and a wrong fingerprint in a link had that label too. `?server=nonsense` showed the browser's own error.
- **Cause:** the notice did not know of the refusal, the label did not say where a fingerprint came from, and nothing checked the address.
- **Fix:** a refusal hides the notice. The label is "In the address", "First seen" or "Pinned". A server that is no HTTP or HTTPS URL gets a notice that says what to correct. It costs nothing.
- **Test:** `TestThePageDoesNotMislead`.
