package upgrade

import (
	"context"
	"fmt"
	"net/http"

	"github.com/auditmesh/auditmesh/internal/access/knownrules"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/mesh/rules"
)

// receptionStep waits for the reception. One that cannot read the charter never learns the service's new key, so no provider's request gets through.
var receptionStep = step{name: "the reception", check: checkReception}

func checkReception(ctx context.Context, r *run) error {
	policy, err := settings.ReadPolicy(r.Archive.Version)
	if err != nil || policy.Reception == "" || !r.asksMesh() {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, transfer.AskTimeout)
	defer cancel()
	known, err := knownrules.Ask(ctx, r.Options.Fetcher.ChosenClient(http.DefaultTransport), policy.Reception)
	if err != nil {
		r.Say("The reception at %s does not answer. Upgrade it before you start it again, or no provider can join or change its address.", policy.Reception)
	} else if !rules.Of(known).Tagged {
		return fmt.Errorf("the reception at %s must upgrade, or be stopped until it has; a proxy before it must pass on /healthz", policy.Reception)
	}
	return nil
}
