# No alert fired for an auditor that challenged nobody

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** With a `--source` address that its machine no longer had, an auditor asked no provider. `status` exited with 3, and no rule of `deploy/alerts.yaml` fired.

**Cause.** No rule looked at `auditmesh_problems`.

**Fix.** `AuditorHasAProblem` fires after ten minutes of any problem that `status` lists.

**Cost.** Operators must load the rules again.

**Tests.** The rules' test, `e2e/install/testdata/alerts.yaml`.
