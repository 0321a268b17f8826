package docket

import (
	"sync"
	"weak"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
)

// lastLoaded is the last result of LoadShared. It keeps neither the table nor the state alive.
var lastLoaded struct {
	sync.Mutex
	table weak.Pointer[verdict.Table]
	state weak.Pointer[State]
}

// LoadShared is Load, but returns the same State as the last call if that was for the same table.
// Auditing and the draft of the next verdict both hold it for an epoch, and it takes megabytes under attack.
func LoadShared(t *verdict.Table) (*State, error) {
	lastLoaded.Lock()
	defer lastLoaded.Unlock()
	if s := lastLoaded.state.Value(); s != nil && lastLoaded.table.Value() == t {
		return s, nil
	}
	s, err := Load(t)
	lastLoaded.table, lastLoaded.state = weak.Make(t), weak.Make(s)
	return s, err
}
