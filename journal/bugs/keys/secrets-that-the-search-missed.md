# Secrets that the search missed

**Found** by independent tests of the operator's tools, deposits and jobs, by models. These became public with exit code 0:

- a recovery phrase that was wrapped or regrouped, and still worked as the root key;
- the output of `archive group age-keys`;
- a key in a 7z file from py7zr or in BZip2, and in base64 saved as UTF-16;
- a key in a job's module, or a key file given as the module.

Reading the code showed more: invitations, a job's arguments, and bzip2, zstd and xz inside zip past 256 KiB.

**Cause.** The search had a pattern of its own for the phrase, stricter than the parser, and none for newer secrets. What it could not unpack, it passed. Only a job's files were searched.

**Fix.** The search calls each secret's parser, and `ParsePhrase` accepts no text that the search misses. It unpacks those forms, and refuses packing that it knows and cannot read. The client searches a module once, with each job's arguments, and sends nothing that is not WebAssembly.
The parser now also takes a phrase with a byte-order mark or quotes, or without its underscore, which it had refused.

**Cost.** Hashing with the search went from about 1,080 to 950 MB/s on random bytes, on one core of a busy machine. Text stayed at about 800. A first version looked at each `m` and `Y` in a pass of its own, and gave 580.
RAR files and the like need `--allow-unsearched`, once. A phrase may be spread over at most 511 bytes.

**Tests.** `TestEveryTextThatWorksAsThePhraseIsFound`, `TestEverySecretThatTheProgramPrintsIsFound`, `TestAKeyIsFoundLateInA7zFileWhoseIndexIsInLZMA2`, `TestA7zFileThatCannotBeSearchedWholeIsRefused`, `TestAFileThatCannotBeSearchedIsImportedOnlyOnRequest` and `TestAJobSendsNoPrivateFileAndNoSecret`.
