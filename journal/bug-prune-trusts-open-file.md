# The daemon deleted last copies that nginx still had open

- **Found by** an independent test on real processes, by a model.
- **Showed:** nginx served a daemon's folder as a stock provider, with `open_file_cache`. The archive listed six items there and released them from the daemon. The daemon deleted all six. Without that setting it kept them.
- **Cause:** pruning assumed that no server finds a copy once it has been renamed into `v1/items/aside`. nginx keeps a file open for 60 s before it checks the name again, and ignores the query that defeats other caches. So the daemon read its own copy as proof of another.
- **Fix:** while a copy is set aside, pruning also sends each stock holder a `HEAD` for the new name. No cache has seen that name. If the holder has it, or gives no clear answer, the copy stays.
- **Cost:** one request for each stock holder of a deleted copy.
- **Test:** `TestAWebServerThatKeepsTheCopyOpenIsNoOtherHolder`.
- **Options that lost:** a wait would be a guess at the cache's lifetime. Comparing `v1/items/identity` would also stop pruning for a folder that was copied to another disk.
- **Left:** a server that keeps files open and also hides `v1/items/aside` is not noticed. Nor is one that serves the folder for another mesh. docs/provider.md warns of both.
