# A takedown went by the present, and not by the history

**Found** by independent tests of deposits, providers and stripes, by models. `withdraw` exited with 0 while these stayed readable:

- a private file's first encryption, after `--encrypt-again` or after its folder was dropped and imported anew;
- a version from before its folder was private;
- a copy at a stock server, if the file had been dropped or the command was repeated;
- copies at daemons that run without a genesis.

A repeat, which exit 3 asks for, refused a late twin of the present bytes as a bystander.

**Cause.** The search opened only a folder's newest index, and looked in either the archive's tree or the private one. Holders came from the newest catalog, and every daemon was taken to follow verdicts.

**Fix.** The search reads both trees, and every index that any snapshot has had. It compares each index with the next, and reads a dropped one from the folder's cache or from its stripe.
If one cannot be read, the folder counts as unsearched only while it has an unexplained item of a fitting size that holders may still have. Otherwise one dropped folder would make every later takedown exit with 3.
Holders come from the whole chain, and are asked: a stock server for the file, and a daemon for a statement that is signed for this mesh. The bytes that a path had when it was withdrawn still count as its present ones.
The test for bystanders is repeated at the moment of signing, since another folder may import one while the phrase is typed.

**Cost.** One more pass over the chain's changes, and a request to each former holder. Neither was measured at full size.

**Tests.** Those in `files/private_takedown_test.go` and `takedown/holders_test.go`.
