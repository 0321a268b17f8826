# `prune` deleted a last copy because a cache answered for the other holder

- **Found by** the project's own notes, and reproduced by an independent test, by a model.
- **Showed:** the other holder had lost five items behind a caching nginx, which still served them. They ended on no disk.
- **Cause:** the read that proves another copy used the address that every reader uses.
- **Fix:** each of its requests has a random parameter that daemons of every release, and stock servers, pass over. It also sends `Cache-Control: no-cache`, and refuses an answer with an `Age`.
- **Cost:** a holder can tell these reads from others. One behind a cache that ignores queries and gives an age is no witness, so the copy stays.
- **Test:** `TestNoCacheAnswersAFreshReadOfACopyThatIsGone`.
- **Options that lost:** a signed nonce would not work for stock servers or earlier daemons, and a holder that lies could delete its copy a moment later anyway.
