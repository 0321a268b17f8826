# `restore --overwrite` put old files over the newest, through a link

- **Found by** an independent test of the archive's commands, by a model.
- **Showed:** after `mv latest 2026; ln -s 2026 latest`, a restore over the intact tree replaced 20 of 20 newest files, with exit 0.
- **Cause:** an `os.Root` follows links that stay inside it. The manifest also still had the old folder as current, which is a [bug of its own](folder-becomes-link.md).
- **Fix:** `targetTree` opens each folder by its own name, checks that it is no link, and keeps it open. A file or link where a folder belongs is reported and left.
- **Cost:** one open folder for each level of the path.
- **Test:** `TestRestoreDoesNotWriteThroughALinkInsideItsTarget`.
- **Options that lost:** letting `--overwrite` replace such a link. It may lead to another disk on purpose, so the request is ambiguous.
