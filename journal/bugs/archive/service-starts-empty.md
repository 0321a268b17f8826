# The manual had each auditor throw its state away

**Found by** an independent test of the operator's procedures, by a model.

**How it showed.** The last step of setting up an auditor started the service on an empty folder. With one of four auditors down, verdicts stopped.

**Cause.** An empty folder is lost state, which counts as a fault until a quorum of the others has answered.

**Fix.** The step moves the data folder to the service. No program changed, so there is no test; the tester's script passes with the folder taken along.
