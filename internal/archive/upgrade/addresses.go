package upgrade

import (
	"context"
	"fmt"

	"github.com/auditmesh/auditmesh/internal/archive"
)

// addressesStep waits until no provider has a private name, which earlier releases allowed.
var addressesStep = step{name: "the addresses", check: func(_ context.Context, r *run) error {
	if err := archive.CheckPublicNames(r.Archive.Version.Providers()...); err != nil && r.Archive.RefusesPrivateNames() {
		return fmt.Errorf("%w\nreplace each with the earlier release's `archive edit-provider NAME --url URL`", err)
	}
	return nil
}}
