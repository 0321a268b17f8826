package upgrade

import (
	"context"
	"fmt"

	"github.com/auditmesh/auditmesh/internal/archive/deliver"
)

// unsentStep sends the changes that an earlier release signed. If the mesh has a rival in their place, that shows before anything is converted.
var unsentStep = step{name: "the unsent changes", prepare: func(ctx context.Context, r *run) error {
	if !r.asksMesh() {
		return nil
	}
	delivery, err := deliver.Submit(ctx, r.Archive)
	if err == nil && !delivery.Enough {
		err = fmt.Errorf("only %d auditors hold change %d; 'archive submit' says why", delivery.Accepted, delivery.Change)
	}
	return err
}}
