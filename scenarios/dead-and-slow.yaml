# A tenth of the providers are silent, and a tenth answer just in time. Four
# auditors each make real challenges at the rate of full.yaml: about 45,000 runs
# in each slot of 30 s. It needs about 6 cores.
#
# It measures cost. With only three slots, one auditor can fail a provider, so the
# rule slander-fails-nobody, which assumes ten, can break and make it exit with 1.
auditors: 4
providers: 40000
items: 1200000
epochs: 2
epoch: 90s
grace: 6s
slots: 3
params: {min_runs: 4, placements_per_run: 200}
provider_groups: {dead: 4000, slow: 4000}
acts:
  - {do: drop, providers: dead}
  - {do: slow, providers: slow, by: 4500ms}
