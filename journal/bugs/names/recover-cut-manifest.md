# `recover` did not mend a damaged manifest

- **Found by** a reading of the code, by a model.
- **Showed:** with a manifest that was cut in a line, or empty, every command that reads names failed, and so did `recover`.
- **Cause:** it merges the mesh's names into the local manifest, and had to read all of that first.
- **Fix:** it keeps the file under another name, leaves out the lines that do not decode, and then merges. A failed read, or a later format, is not taken for damage.
- **Cost:** one more pass over the manifest. A name on a damaged line that was never stored in the mesh must be imported again, and `recover` says so.
- **Tests:** `TestRecoverMendsADamagedManifest`, `TestRecoverTakesNoManifestOfALaterReleaseForDamaged`.
