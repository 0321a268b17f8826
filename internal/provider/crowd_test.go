package provider

import (
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/system/crowd/crowdtest"
)

func TestIdleConnectionsMakeRoomFirst(t *testing.T) {
	d := start(t, func(c *Config) { c.Connections = 16 })
	crowdtest.IdlersGoFirst(t, strings.TrimPrefix(d.source.URL, "http://"), 16)
}
