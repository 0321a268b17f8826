package relay

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/system/crowd/crowdtest"
)

func TestIdleConnectionsMakeRoomFirst(t *testing.T) {
	r := startRelay(t, listen(), Config{Connections: 16})
	crowdtest.IdlersGoFirst(t, r.config.Address, 16)
}
