# `place` gave up on sound providers on a slow uplink

**Found** by an independent test of the archive's commands, by a model. At 4 Mbit/s, 8 to 10 of 16 sound providers were struck out.

**Cause.** 64 uploads filled the line, further handshakes missed their 5 s, and each miss counted against the provider.

**Fix.** Uploads share the copier's line with its reads; see [the same fault in `restore`](../names/restore-slow-line.md). A timeout, a stall, a reset or an answer of
400 or 408 counts against a provider only once an upload to it has failed alone.

**Cost.** Each dead provider stops a pass's transfers once: until those under way have ended, and then for 5 s, or for two minutes if it takes connections and hangs.

**Test.** `TestTransfersThatStarveEachOtherCostNoCopyFileOrProvider`.

**A remainder,** found by an independent test of the fix, by a model. At 64 kbit/s two of six sound providers were still given up on. A daemon that has waited too long for a header closes
the connection without a word, and that was not taken for starvation. It now is.
