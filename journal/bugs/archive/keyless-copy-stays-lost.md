# A copy that was put right at a daemon without its key was replaced

**How it showed.** On real processes, two copies rotted at such a daemon, were marked lost, and were put right. With room elsewhere, `repair` made two new copies and released the sound ones.

**Cause.** The archive [guessed](../providers/whole-copy-stays-lost-at-daemon.md) that a daemon would withdraw the loss by itself, and read its copy only if nobody else had room.

**Fix.** The archive first tries to read a lost copy, at every kind of provider. In the same test, both copies stayed listed and their losses were cleared.

**What remains.** The verdict calls the copy lost until the archive has read it. Only a whole read clears a loss, and a daemon without its key cannot sign for one.
