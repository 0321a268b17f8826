# The explorer refused an honest mirror whose front page came as a range

**Found by** an independent test of the clients, by a model.

**How it showed.** nginx with `try_files … /index.html` answers a range of a missing table with 206 and the page. The explorer said "Verification failed".

**Cause.** Only an answer of 200 was examined for being a web page.

**Fix.** So is a range that starts the file. It costs nothing. The test is in `web/verifier/test/site.test.ts`.

The same test found that `?server=` cannot read a mirror that allows other origins only on its files, as nginx's usual line does: the browser then hides each 404. The explorer's page now gives the line that covers those too.
