# Taking back an interrupted import made its files public

**Problem.** In an independent test of the names, by a model, an import of the wrong folder was stopped and taken back with `drop --recursive`, as the manual says. The service began a round during the drop, and uploaded over 9,000 of the files.

**Cause.** Every edit of the names first signed a change that listed all unsigned names, and then signed its own. The drop so listed the files, and took them out in a second change. Their IDs stayed in the chain, and a kill between the two left them listed.
Running an interrupted import again listed the first run's files in the same way, even if it was stopped once more.

**Fix.** `names.Change` signs nothing before the edit. It joins the unsigned names in a draft, and the edit's one change lists those that are left. The trial run that kept a refused edit from listing anything is deleted.
A drop that takes back only a part of an interrupted import stays a draft. The first version of the fix signed it, and so listed the part that the next drop was to take back.

**Cost.** An edit that continues a draft reads the draft's new names twice. It signs one change fewer.

**Tests.** `TestNoChangeListsAFileOfAnImportThatIsTakenBack` and `TestAnImportCanBeTakenBackInSeveralDrops`.
