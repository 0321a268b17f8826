package content

import "errors"

// ErrNoStore means that a daemon runs, and finds none of its store. It cannot tell a wiped
// disk from one that is not mounted, so that says nothing of any one copy.
var ErrNoStore = errors.New("the daemon's store is wiped or not mounted")

// NoStoreHeader, with status 503, is how a daemon says so over a connection.
const NoStoreHeader = "Auditmesh-No-Store"
