# The daemon deleted last copies that nginx still had open

- **Found by** an independent test on real processes, by a model.
- **Showed:** nginx served a daemon's folder as a stock provider, with `open_file_cache`. The archive listed six items there and released them from the daemon. The daemon deleted all six. Without that setting it kept them.
- **Cause:** pruning assumed that no server finds a copy once it has been renamed into `v1/items/aside`. nginx keeps a file open for 60 s before it checks the name again, and ignores the query that defeats other caches. So the daemon read its own copy as proof of another.
- **The first fix** sent each stock holder a `HEAD` for the name in `v1/items/aside`, and took a refusal as proof of another folder. A server that hid that name still lost its copies.
- **Fix:** a stock holder must give evidence that its file is another one: a `Last-Modified` that differs from this copy's. An open file, a link and a second name all have the same time. With no evidence the copy stays.
- **Cost:** one request for each stock holder of a deleted copy. A stock copy that was made with its times kept holds up pruning until it is touched. A server that sends no `Last-Modified` holds it up for as long as it lists the item.
- **Test:** `TestACopyStaysUnlessEachStockHolderShowsAnotherFile`. The first fix fails 8 of its 12 cases.

| option that lost | why |
|---|---|
| wait, or touch this copy and ask again later | It guesses the lifetime of the server's cache. |
| compare `v1/items/identity` | It misses a link into this folder, and stops pruning for good if the folder was copied. |
| change a byte of the copy, and see whether the server's changes | It damages hard links, and misses a cache in memory. |
| never prune what a stock server lists | A mesh with one whole web mirror would never free any space. |

## A web server for another mesh

No catalog that the daemon reads lists that server, so it cannot be asked. Times of access would show its reads, but also those of backups, and many mounts have none.

So the default changed. `join` closes a new store to other accounts, and the daemon prunes unasked only a member's store that is closed. Any other needs `--prune`.
That includes every store of an earlier release, which never pruned unasked. Turning it off everywhere would fill the disks of volunteers, who are the reason for it.

**Later:** that left a server that runs as root or as the daemon's user, or on Windows, and an operator who gives `--prune` wrongly. [Keeping uploads apart](../../decisions/uploads-apart.md) closed those.
[No daemon can see such a server.](../../limits/unseen-web-server.md)
