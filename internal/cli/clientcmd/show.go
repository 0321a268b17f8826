package clientcmd

import (
	"fmt"
	"io"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/cli/connect"
	"github.com/auditmesh/auditmesh/internal/cli/display"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// NewShowCommand returns the command 'auditmesh show'.
func NewShowCommand() *cobra.Command {
	f := new(verdictFlags)
	cmd := &cobra.Command{
		Use:   "show",
		Short: "Show one proved entry of a verdict, or a whole list",
		Long: `Show part of a verdict. Single entries come with a proof, which --evidence saves
for 'auditmesh check'. Lists download the whole table.

The exit code is 3 if the entry is proved absent.`,
		Example: `  auditmesh show providers --failing
  auditmesh show provider north-shelf --evidence row.json
  auditmesh show item $(b3sum --no-names report.pdf)`,
	}
	var item client.ItemID
	cmd.AddCommand(
		f.entryCommand("provider PROVIDER", "Show a provider's row, by name or number", "north-shelf", cobra.ExactArgs(1),
			func(cmd *cobra.Command, v *client.Verdict, args []string) (client.Question, error) {
				return connect.ProviderQuestion(cmd.Context(), v, args[0])
			}),
		f.entryCommand("item ID", "Show the holders of an item's copies or shards, and which of them pass", "$(b3sum --no-names report.pdf)", connect.ItemArg(0, &item, cobra.ExactArgs(1)),
			func(cmd *cobra.Command, v *client.Verdict, _ []string) (client.Question, error) {
				return itemQuestion(cmd.Context(), v, item)
			}),
		f.entryCommand("stripe ID", "Show the holders of a stripe's shards, and which of them pass", "$STRIPE", cobra.ExactArgs(1),
			func(_ *cobra.Command, _ *client.Verdict, args []string) (client.Question, error) {
				q := client.Question{Kind: client.AskStripe}
				if err := q.Stripe.UnmarshalText([]byte(args[0])); err != nil {
					return q, exit.UsageError(err)
				}
				return q, nil
			}),
		f.entryCommand("auditor AUDITOR", "Show an auditor's trust, by name or number", "3", cobra.ExactArgs(1),
			func(_ *cobra.Command, v *client.Verdict, args []string) (client.Question, error) {
				id, err := connect.FindAuditor(v, args[0])
				return client.Question{Kind: client.AskAuditor, Auditor: id}, err
			}),
		f.entryCommand("observation AUDITOR SLOT PROVIDER", "Show what one auditor saw of a provider in one slot", "3 0 north-shelf", cobra.ExactArgs(3), observationQuestion),
		f.entryCommand("totals", "Show the sums over all providers", "--epoch 12", cobra.NoArgs,
			func(*cobra.Command, *client.Verdict, []string) (client.Question, error) {
				return client.Question{Kind: client.AskTotals}, nil
			}),
		f.entryCommand("coverage", "Show how much of the plan a verdict rests on", "--epoch 12", cobra.NoArgs,
			func(*cobra.Command, *client.Verdict, []string) (client.Question, error) {
				return client.Question{Kind: client.AskCoverage}, nil
			}),
		f.entryCommand("account PROVIDER", "Show a provider's held pay, and its number of copies", "north-shelf", cobra.ExactArgs(1),
			func(cmd *cobra.Command, v *client.Verdict, args []string) (client.Question, error) {
				p, err := connect.FindProvider(cmd.Context(), v, args[0])
				if err != nil {
					return client.Question{}, err
				}
				return client.Question{Kind: client.AskAccount, Provider: p.ID}, nil
			}),
		f.checksCommand(),
		f.providersCommand(),
		f.bulletinCommand(),
		listCommand(f, "auditors", "List every auditor's trust", func(t *client.Table) []client.Auditor { return t.Auditors }, printAuditors),
		listCommand(f, "findings", "List the copies that are lost or suspect", func(t *client.Table) []client.Finding { return t.Findings }, printFindings),
	)
	return f.AddWithEpoch(cmd)
}

func observationQuestion(cmd *cobra.Command, v *client.Verdict, args []string) (q client.Question, err error) {
	slot, err := strconv.ParseUint(args[1], 10, 8)
	if err != nil || slot >= mesh.MaxSlots {
		return q, exit.UsageError(fmt.Errorf("%q is not the number of a slot", args[1]))
	}
	auditor, err := connect.FindAuditor(v, args[0])
	if err != nil {
		return q, err
	}
	p, err := connect.FindProvider(cmd.Context(), v, args[2])
	if err != nil {
		return q, err
	}
	return client.Question{Kind: client.AskObservation, Auditor: auditor, Slot: client.Slot(slot), Provider: p.ID}, nil
}

func (f *verdictFlags) entryCommand(use, short, example string, args cobra.PositionalArgs,
	question func(*cobra.Command, *client.Verdict, []string) (client.Question, error),
) *cobra.Command {
	cmd := &cobra.Command{Use: use, Short: short, Args: args}
	cmd.Example = fmt.Sprintf("  auditmesh show %s %s --evidence proof.json", cmd.Name(), example)
	evidence := addEvidenceFlag(cmd)
	cmd.RunE = f.WithVerdict(func(cmd *cobra.Command, v *client.Verdict, args []string) error {
		q, err := question(cmd, v, args)
		if err != nil {
			return err
		}
		answer, err := v.Ask(cmd.Context(), q)
		if err != nil {
			return err
		}
		further, err := addFurtherStripes(cmd.Context(), v, answer.Item)
		if err != nil {
			return err
		}
		questions := append([]client.Question{q}, further...)
		if err := saveEvidence(cmd, *evidence, func() ([]byte, error) { return v.Prove(cmd.Context(), questions...) }); err != nil {
			return err
		}
		providers := providersIn(answer)
		view := struct {
			Epoch client.Epoch `json:"epoch"`
			Found bool         `json:"found"`
			*client.Answer
			news
		}{v.Epoch, !answer.Absent(), answer, f.newsOn(cmd, v, providers)}
		err = display.Show(cmd, view, func(w io.Writer) {
			printAnswer(w, v.Epoch, answer)
			view.print(w, providers)
		})
		if err != nil || view.Found {
			return err
		}
		return fmt.Errorf("%s is %w of epoch %d", q, client.ErrNotFound, v.Epoch)
	})
	return cmd
}

func (f *verdictFlags) providersCommand() *cobra.Command {
	var failing bool
	cmd := listCommand(f, "providers", "List every provider's standing, score and reward", func(t *client.Table) []client.Provider {
		lacking := map[client.ProviderID]bool{}
		for _, f := range t.Findings {
			lacking[f.Provider] = lacking[f.Provider] || f.Fails()
		}
		return slices.DeleteFunc(t.Providers, func(p client.Provider) bool {
			return failing && !p.Standing.Failed() && !lacking[p.ID] && p.BarredUntil == 0
		})
	}, printProviders)
	cmd.Flags().BoolVar(&failing, "failing", false, "only those that failed, have a lost or unavailable copy, or are barred from jobs")
	return cmd
}

func listCommand[Row any](f *verdictFlags, name, short string, pick func(*client.Table) []Row, text func(io.Writer, *client.Table, []Row)) *cobra.Command {
	return &cobra.Command{
		Use: name, Short: short, Example: "  auditmesh show " + name + " --epoch 12 --json", Args: cobra.NoArgs,
		RunE: f.WithVerdict(func(cmd *cobra.Command, v *client.Verdict, _ []string) error {
			table, err := v.Table(cmd.Context())
			if err != nil {
				return err
			}
			rows := pick(table)
			return display.Show(cmd, map[string]any{"epoch": v.Epoch, name: rows}, func(w io.Writer) {
				fmt.Fprintf(w, "Epoch %d, signed by %d of %d auditors.\n", v.Epoch, v.Signers, v.RosterSize)
				text(w, table, rows)
			})
		}),
	}
}
