# A mirror gave no proofs in a site that answers every path with its front page

**Found by** an independent test of the clients, by a model.

**How it showed.** Behind nginx's `try_files $uri /index.html`, `show provider` and `get` exited with 1.

**Cause.** Clients built a proof from the files only if the request for it gave 403, 404 or 410.

**Fix.** They do so after a web page too. It costs nothing.

**Tests.** `TestPromise3AStaticMirrorAloneIsEnough`, and one in `web/verifier/test/verifier.test.ts`.
