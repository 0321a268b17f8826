# A browser could not download from the gateway's listing

**Found by** a model that used the gateway in a browser.

**How it showed.** A click on a binary file did nothing, and audio did not play.

**Cause.** The policy `sandbox` forbids downloads, and gives a player an origin from which it may not load its own file.

**Fix.** The sandbox allows downloads and the same origin. It still allows no script.

**Cost.** None.

**Tests.** `TestABrowserGetsEachKindOfFileFromTheGatewaysListing`, in Chromium, and `TestTheSandboxAllowsDownloadsAndAudio`.
