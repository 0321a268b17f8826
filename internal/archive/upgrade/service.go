package upgrade

import (
	"context"
	"errors"

	"github.com/auditmesh/auditmesh/internal/archive/service"
)

// serviceStep waits for the folder's service. One of an earlier release cannot read the names as they are kept under rules 8, and would repair nothing.
var serviceStep = step{name: "the service", check: func(_ context.Context, r *run) error {
	if service.EarlierIsRunning(r.Archive) {
		return errors.New("the service of an earlier release is running in this folder; restart it with this program")
	}
	return nil
}}
