# One click made the explorer accept a mesh that it had refused

- **Found by** an independent test of the explorer in Chromium, by a model.
- **Showed:** mesh B, opened with A's fingerprint after the `#`, was refused. After a click on Overview it was shown as verified, and remembered.
- **Cause:** the page's links rewrite the part after the `#`, and the fingerprint went with it.
- **Fix:** a fingerprint that does not match is moved before the `#`, where it outlasts links and reloads, until the user pins another.
- **Cost:** none.
- **Test:** "a refused mesh stays refused after a click and a reload, and is not remembered", in Chromium.
- **Options that lost:** storing the link's fingerprint as the pin would let any mistyped link lock the browser out.
