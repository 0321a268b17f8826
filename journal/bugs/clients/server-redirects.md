# A chosen server could redirect a client to any address

**Found by** a reading of the guards, by a model.

**Cause.** The user's own `--server`, and the URL of `status`, need no address guard, and so used Go's default client, which follows redirects. But where a redirect leads is the server's choice.

**Fix.** A redirect to another host or port goes through the guard. One within the server, or from http to https, does not.

**Cost.** A mirror that redirects to another private address needs `--allow`, and such redirects use no proxy.

**Test.** `TestAChosenServerCannotRedirectPastTheGuard` in `internal/access/fetch`, with a fake dialer.
