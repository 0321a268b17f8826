# Incomplete bags passed, and sound deposits were refused

**Found** by an independent test of deposits, by a model, which also ran the BagIt conformance suite. Nine of the suite's invalid bags passed.

| form | cause | now |
|---|---|---|
| a file in `fetch.txt` that was never fetched, or lies outside `data/` | The file was not read. | refused |
| a false `Payload-Oxum` in `package-info.txt` | Versions before 0.96 use that name. | refused |
| a link for `data` | The test followed it, and the import does not. | refused |
| a byte-order mark or a blank before the colon in `bagit.txt`; a path twice in a manifest of 1.0 | The reader was more lenient than the RFC. | refused |
| `foo/foo/README` in a list made from above | Each line was resolved alone. | The whole list decides. |
| macOS's `Icon` with its carriage return | That was taken for the line's end. | taken |
| a line of 70 kB in `bag-info.txt` | The limit was 64 KiB. | It is 16 MiB. |
| one name in both spellings of its accents | The second counted as missing. | taken, if the checksums agree |
| another machine's absolute paths, `sha256sum --zero`, hashdeep, DROID's rows for folders | unknown forms | taken |
| a column "MD5 hash value" | It was ignored in silence. | checked |

**Cost.** A list is parsed twice. A `bagit.txt` that Notepad saved with a mark used to pass.

**Tests.** `TestABagIsValidAsItsRFCSays`, `TestABagWhosePayloadIsOnlyALinkIsRefused`, `TestListsAsToolsWriteThemPassOnlyTheRightBytes` and `TestANameThatCanBeReadInTwoWaysIsReadAsTheListMeansIt`. The suite itself was not run again: its forms were typed into the first of those.
