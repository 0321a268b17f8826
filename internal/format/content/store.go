package content

import "errors"

// ErrNoStore means that a daemon runs, and finds none of its store. It cannot tell a wiped
// disk from one that is not mounted, so that says nothing of any one copy.
var ErrNoStore = errors.New("the daemon's store is wiped or not mounted")

// NoStoreHeader, with status 503, is how a daemon says so over a connection.
const NoStoreHeader = "Auditmesh-No-Store"

// MissingHeader holds an item's ID. With status 404, 410 or 416 it is a daemon's own word that its copy
// is missing, damaged or too short. Without it, that status may come from a tunnel or a proxy.
const MissingHeader = "Auditmesh-Missing"

// A daemon of any release sends one of these lines as the body of a 404 or a 410.
const (
	MissingText = "no such item"
	DamagedText = "the stored item is damaged"
)

// KeyHeader, beside MissingHeader, holds the daemon's public signing key in hex, if it has a key.
// An address can lead to another provider's daemon, which truly lacks the item.
const KeyHeader = "Auditmesh-Key"

// RulesHeader, in the answer to HealthPath, has the newest version of the rules that a daemon or a relay knows.
// Releases that cannot read a tagged charter do not send it.
const RulesHeader = "Auditmesh-Rules"

// A running daemon answers HealthPath with HealthAnswer.
const HealthPath, HealthAnswer = "/healthz", "ok\n"
