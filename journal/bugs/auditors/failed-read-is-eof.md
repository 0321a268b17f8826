# A failed read in Go looked like the end of the file

**Found by** an independent test of the clients, by a model. A program that tested for `io.ErrUnexpectedEOF` with `errors.Is` stopped after 35 of 100 MB, and exited with 0.

**Cause.** A read's error wraps that of each holder, and a holder that hangs up gives `io.EOF` or `io.ErrUnexpectedEOF`.

**Fix.** The errors of a `File` match neither, and still match every other cause. It costs nothing.

**Test.** `TestAHolderThatHangsUpDoesNotLookLikeTheEndOfTheFile`.
