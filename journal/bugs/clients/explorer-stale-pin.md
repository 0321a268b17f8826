# The explorer skipped the fingerprint check on Back and Forward

**Found by** a model that used the page in a browser. After opening it with a wrong `?mesh=` and pinning the right one, Back showed the wrong address as pinned and verified.

**Cause.** The pin was checked whenever the route changed, and the route changed only on `hashchange`. Two entries of the history can differ before the `#` alone, and then only `popstate` fires.

**Fix.** The route is read again on every event that can change the address or the stored pin: `hashchange`, `popstate`, `pageshow` and `storage`. The last one covers the same mistake with a second tab.

**Tests.** Two in `web/explorer/browser/mishaps.test.ts`.
