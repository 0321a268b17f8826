# A caller's reset could end a server under Wine

**Problem.** Up to 300 connections to the daemon's metrics port, each reset at once, ended the daemon with `acceptex: winapi error #10057`.

**Cause.** Wine reports a caller that has already gone with `WSAENOTCONN`. Go skips only the errors that Windows documents, and `http.Server` ends on any other.
The first fix was in the wrapper that limits connections, so it missed the ports without one.

**Fix.** Package `port` opens the listeners of the daemon, its page, the gateway, the relay, the reception and `repair`, and skips such a caller. The auditor does not run on Windows.
