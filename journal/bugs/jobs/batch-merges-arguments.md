# A batch merged jobs whose arguments were not UTF-8

**Found by** an independent test of the clients, by a model. **Fixed.**

**How it showed.** A list in Windows-1252 asked for "för" and "får". One job ran, for neither word, and the batch exited with 0.

**Cause.** The JSON decoder turns each invalid byte into U+FFFD. It does the same to half a surrogate pair, which Python writes for such a byte.

**Fix.** A line is refused if decoding adds that character to an argument.

**Test.** `TestAListIsRefusedIfAnArgumentWouldChangeInReading`.
