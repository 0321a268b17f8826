# A key passed in base64 after leading zeros

**Found** by an independent test of the search for secrets, by a model, at 70, 75 and 78 letters a line.

**Cause.** Leading lines with no small letter were passed over, to spare genomes, and zeros give such lines. Unless their width was a multiple of four, all that followed was decoded out of step.
At any width a key was also missed if it began in the last letters of such a line.

**Fix.** Such lines are held, and decoded once a line of the same width has a small letter. Only the last few thousand letters are kept, and the rest is dropped in multiples of 2,048, which keeps the step.

**Cost.** Each line of a genome is copied once more.

**Test.** `TestAKeyIsFoundInBase64AfterAnyNumberOfZeros`.
