# A mirror gave no proofs in a site that answers every path with its front page

**Found by** an independent test of the clients, by a model.

**How it showed.** Behind nginx's `try_files $uri /index.html`, `show provider` and `get` exited with 1.

**Cause.** Clients built a proof from the files only if the request for it gave 403, 404 or 410.

**Fix.** They do so after a web page too. It costs nothing.

**Tests.** `TestPromise3AStaticMirrorAloneIsEnough`, and one in `web/verifier/test/verifier.test.ts`.

**History was left out**, as a later test of the clients found: `explain` and `mirror` exited with 1 at the site's oldest epoch, and the explorer showed no histories.
A page in place of any file now means that the site lacks it, provided that the site still serves its latest verdict, which a notice of maintenance does not.
That costs one small request for each page. The tests are `TestAFrontPageEndsHistoryButANoticeOfMaintenanceDoesNot`, and one in `web/verifier/test/site.test.ts`.
