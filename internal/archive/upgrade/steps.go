package upgrade

// rulesSteps lead up to the switch of a mesh that has the newest formats already. Only auditors need to know the rules.
var rulesSteps = []step{unsentStep, auditorsStep, serviceStep}

// steps are run in this order, phase by phase.
var steps = []step{
	unsentStep,

	auditorsStep,

	settingsStep,
	keysStep,

	publishedStep,

	relaysStep,
	receptionStep,

	addressesStep,

	daemonsStep,

	namesStep,

	notesStep,
}
