# This version against the last release and the baseline

Two commits ran in turn, three times each, on an idle 32-core AMD EPYC virtual machine, with no warm-up and a seed that nothing was tuned to.
`840c2e0` ran against `e7e39251`, and `a74802c` against `63880435`. Each cell is the range of three runs. The last column has all six, or three where the baseline was not run.

    go test -tags e2e ./bench -v -seed 80127 -run 'Storage|Restore|LargeItem|ManyFiles|Inventory|Verdicts'   # groups side by side, on eight cores each
    bin/meshlab run scenarios/colluders.yaml --out out                                                       # with that seed

| | `a74802c` | `840c2e0` | this version |
|---|---|---|---|
| 31 auditors: worst verdict wait, s | 0.09 to 0.10 | 0.09 to 0.11 | 0.10 to 0.12 |
| an auditor's processor time in epoch 2, s | 4.4 to 5.0 | 3.5 to 3.6 | **4.4 to 4.7** |
| its memory, MB | 15 | 21 | **24** |
| an empty auditor has the verdict, s | 1.07 to 1.08 | 1.1 to 1.2 | 0.16 to 0.19 |
| proofs of a hot row, thousands a processor second | 21 to 26 | 23 to 26 | 22 to 30 |
| proofs of cold items | 14 to 16 | 13 to 17 | 16 to 19 |
| `verify`, ms | 59 to 62 | 50 to 69 | 54 to 74 |
| `import` of 2,000 tiny files, ms | 58 to 81 | 157 to 179 | **171 to 236** |
| `get` of 100 MB, ms | 170 to 176 | 188 to 199 | **199 to 219** |
| `import` of 4,600 files, ms | | 182 to 195 | **236 to 248** |
| `place` of their 13,800 copies, s | | 4.5 to 4.7 | 4.6 to 5.1 |
| `restore` of them, s | | 1.07 to 1.31 | 1.12 to 1.37 |
| `get` of a small file, ms | | 15 to 17 | **23 to 25** |
| `job run`, ms | | 23 to 24 | **35 to 39** |

Bold figures are worse than the last release's. An auditor takes about 28% more processor time, and a small read 7 ms more. Bulletins, trials and probes are the likely causes; we did not profile them.
A mesh of this size shows neither the close at full scale nor the time listed, which is what those features buy.

**Two benchmarks had stopped working,** and CI does not run them. `TestStorage` and `TestRestore` expected three copies by default, and the first expected `repair` to release a dead provider's copies.
They now ask for both. At `840c2e0`, `TestStorage` fails in its last step, after the rows above.
