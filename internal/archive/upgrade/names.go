package upgrade

import (
	"context"
	"errors"

	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
)

// namesStep converts the names once the catalog can hold their records. Until then they are read as they are.
// The check leaves them all in the folder, so the conversion needs neither a provider nor the earlier key.
var namesStep = step{name: "the names", check: checkNames, finish: convertNames}

func checkNames(ctx context.Context, r *run) error {
	err := names.CheckUpgrade(ctx, r.Archive, r.Options.Fetcher)
	if errors.Is(err, names.ErrConversionLoses) && r.Options.AcceptLostNames {
		return nil
	}
	return err
}

func convertNames(ctx context.Context, r *run) error {
	a := r.Archive
	if err := checkNames(ctx, r); err != nil { // another folder may be finishing the upgrade
		return err
	}
	if err := names.Upgrade(ctx, a, r.Options.AcceptLostNames); err != nil {
		return err
	}
	if unstored, err := names.Unstored(a); !unstored || err != nil {
		return err
	}
	if _, err := place.UpdateNames(ctx, a, transfer.Copying{Fetcher: r.Options.Fetcher}); err != nil {
		r.Say("The names wait for providers, and 'auditmesh archive place' stores them: %v", err)
	}
	return nil
}
