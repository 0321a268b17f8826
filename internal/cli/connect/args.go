package connect

import (
	"context"
	"errors"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// ProviderQuestion reads a provider's name, or else its number. "id:7" is
// always a number, for when another provider is named "7".
func ProviderQuestion(ctx context.Context, v *client.Verdict, arg string) (client.Question, error) {
	digits, forced := strings.CutPrefix(arg, "id:")
	id, notNumber := strconv.ParseUint(digits, 10, 32)
	byID, byName := client.Question{Kind: client.AskProvider, Provider: client.ProviderID(id)}, client.Question{Kind: client.AskName, Name: arg}
	if err := mesh.CheckName(arg); err != nil {
		return byName, exit.UsageError(err)
	}
	if notNumber != nil {
		return byName, nil
	}
	if !forced {
		if _, err := v.ProviderNamed(ctx, arg); !errors.Is(err, client.ErrNotFound) {
			return byName, err
		}
	}
	return byID, nil
}

// FindProvider returns the provider that arg names, as ProviderQuestion reads it.
func FindProvider(ctx context.Context, v *client.Verdict, arg string) (*client.Provider, error) {
	q, err := ProviderQuestion(ctx, v, arg)
	switch {
	case err != nil:
		return nil, err
	case q.Kind == client.AskName:
		return v.ProviderNamed(ctx, q.Name)
	}
	return v.Provider(ctx, q.Provider)
}

// FindAuditor reads an auditor's name, or else its number.
func FindAuditor(v *client.Verdict, arg string) (client.AuditorID, error) {
	id, err := v.AuditorNamed(arg)
	if n, notNumber := strconv.ParseUint(strings.TrimPrefix(arg, "id:"), 10, 32); err != nil && notNumber == nil {
		return client.AuditorID(n), nil
	}
	return id, err
}

// ItemArg checks, before any work begins, that argument i is an item's ID, if
// there is one. It stores the ID in id.
func ItemArg(i int, id *client.ItemID, count cobra.PositionalArgs) cobra.PositionalArgs {
	return cobra.MatchAll(count, func(_ *cobra.Command, args []string) (err error) {
		if i < len(args) {
			*id, err = client.ParseItemID(args[i])
		}
		return err
	})
}
