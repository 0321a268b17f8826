package upgrade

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
