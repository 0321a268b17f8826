# A key passed in base64 of 70 letters a line, and in .lzma files

**Found** by a model, in a review of the search for secrets.

| form | cause | fix |
|---|---|---|
| base64 whose lines are no multiple of four letters long | Each line was decoded by itself, so every other one was out of step. | From such a line on, the lines are also decoded as one text. Both ways are needed, since a list of values with no padding looks the same. |
| `.lzma` and `.tar.lzma` | The format has no signature. | The search tries it wherever a file may begin, if the header is one that encoders write by default. |

**Cost.** Such base64 is searched twice. Sequences of genomes are often wrapped at 70 letters, so a word with no small letter no longer begins base64, and they got no slower. See [the figures](../../decisions/searching-compressed-data.md#cost).

**Test.** `TestAKeyIsFoundInBase64AndGitWhereverAReadEnds`.
