# Wine failed to start now and then

**Found by** a run of CI, in which one package's tests exited with 1 after 8 ms, and printed nothing.

**Cause.** Most likely Wine's heap, which Linux places at random, lay on a page that Windows has at a fixed address. The tests hide Wine's messages, so that run does not show it.
By itself, Wine said "failed to map the shared user data" in 4 of 21,320 starts.

**Fix.** The tests start Wine without random addresses. None of 16,463 starts then failed. It costs nothing.

**Test.** `e2e/windows` itself. No test can choose where the heap lands.
