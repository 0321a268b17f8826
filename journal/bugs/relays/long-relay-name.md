# A long relay name made the archive's policy unreadable

**Found by** a model that gave the real program input past each limit.

**How it showed.** `archive policy --relays` signed a host of 515 bytes. From then on `archive policy` and `archive invite` failed with "malformed setting in the catalog",
and so did the command that would replace the relays.

**Cause.** The policy's reader allows 512 bytes. `relayed.CheckHost` checked no length.

**Fix.** It refuses a host of over 259 bytes, which is the longest DNS name with a port. No release could write such a policy.

**Test.** `TestAHostIsNoLongerThanDNSAllows`.
