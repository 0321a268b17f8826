package auditorcmd

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"
	"unicode"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/agree/suspend"
	"github.com/auditmesh/auditmesh/internal/auditor"
	"github.com/auditmesh/auditmesh/internal/cli/display"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	maxStatusBytes   = 4 << 20
	shownUnreachable = 10
)

// NewStatusCommand returns the command 'auditmesh status'.
func NewStatusCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "status [URL]",
		Short: "Ask an auditor how it is, and why a verdict is late",
		Long: `Prints an auditor's own, unsigned account of what the next verdict waits for.
URL defaults to http://127.0.0.1:7401. The exit code is 3 if the auditor is not
ready, is not on the roster, has a problem, or its next verdict is late.`,
		Example: "  auditmesh status\n  auditmesh status https://auditor.example.org --json",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			url := cmp.Or(strings.Join(args, ""), "http://127.0.0.1:7401")
			if err := mesh.CheckURL(url); err != nil {
				return exit.UsageError(err)
			}
			s, err := fetchStatus(cmd.Context(), url)
			if err != nil {
				return fmt.Errorf("asking %s: %w", url, err)
			}
			if err := display.Show(cmd, s, func(w io.Writer) { printStatus(w, s) }); err != nil {
				return err
			}
			return judgeStatus(s)
		},
	}
}

func fetchStatus(ctx context.Context, url string) (*auditor.Status, error) {
	data, err := remote.NewServer(url, fetch.New(fetch.Config{}).ChosenClient(http.DefaultTransport)).Get(ctx, auditor.StatusPath, maxStatusBytes)
	if err != nil {
		return nil, err
	}
	s := new(auditor.Status)
	if err := json.Unmarshal(data, s); err != nil {
		return nil, fmt.Errorf("the answer is not an auditor's status: %w", err)
	}
	return s, nil
}

func judgeStatus(s *auditor.Status) error {
	switch {
	case s.Name == "":
		return exit.NegativeError(errors.New("the auditor's key is not on the roster; check --key, or wait for the archive's change"))
	case !s.Ready:
		return exit.NegativeError(errors.New("the auditor is not ready"))
	case s.Late > auditor.LateAfter:
		return exit.NegativeError(fmt.Errorf("verdict %d is late", s.Final+1))
	case s.Thin:
		return exit.NegativeError(fmt.Errorf("verdict %d verified under half of the providers", s.Final))
	case len(s.Problems) > 0 || s.ClockOff:
		return exit.NegativeError(errors.New("the auditor has a problem"))
	}
	return nil
}

func describeBulletins(b *suspend.Status) string {
	if b.Newest.Millis == 0 {
		return "none yet"
	}
	return fmt.Sprintf("of %s: %d down, %d flaky, %d answering again", b.Newest.Time().Format(time.RFC3339), b.Down, b.Flaky, b.Answering)
}

func printStatus(w io.Writer, s *auditor.Status) {
	// The text comes from a server, and must not act on the terminal.
	line := func(label, format string, args ...any) {
		words := strings.FieldsFunc(fmt.Sprintf(format, args...), unicode.IsControl)
		fmt.Fprintf(w, "%s\t%s\n", label, strings.Join(words, " "))
	}
	line("auditor", "%s", cmp.Or(s.Name, "not on the roster"))
	line("mesh", "%s, fingerprint %s", s.Mesh, s.Genesis)
	if s.Root == (mesh.Hash{}) {
		line("latest verdict", "none yet")
	} else {
		line("latest verdict", "epoch %d, root %s", s.Final, s.Root.Short())
	}
	if s.Thin {
		line("  THIN", "it verified under half of the providers; too few auditors were connected during its epoch")
	}
	if s.FetchingHistory && s.Root != (mesh.Hash{}) {
		line("history", "earlier verdicts are being fetched")
	}
	timing := "on time"
	if s.Late > auditor.LateAfter {
		timing = fmt.Sprint("LATE by ", s.Late.Round(time.Second))
	}
	line("next verdict", "epoch %d, %s", s.Final+1, timing)
	line("waiting for", "%s: %s", s.Phase, s.Why)
	if b := s.Bulletins; b != nil {
		line("bulletin", "%s", describeBulletins(b))
		if b.Why != "" {
			line("  STOPPED", "%s", b.Why)
		}
	}
	line("connected", "%d of %d auditors; a quorum is %d", s.Connected, s.Auditors, s.Quorum)
	for _, u := range s.Unreachable[:min(len(s.Unreachable), shownUnreachable)] {
		line("  unreachable", "%s at %s: %s", u.Name, u.Peer, u.Why)
	}
	if more := len(s.Unreachable) - shownUnreachable; more > 0 {
		line("  unreachable", "%d more; --json lists all", more)
	}
	line("clock", "%v from the peers'", s.ClockOffset.Round(time.Millisecond))
	line("catalog", "change %d imported, %d adopted", s.Imported, s.Adopted)
	line("challenges", "%d passed, %d no answer, %d bad data, %d not asked", s.Audit.Passed, s.Audit.NoAnswer, s.Audit.BadData, s.Audit.NotAsked)
	trials := s.Audit.Trials
	line("findings", "%d down, %d flaky, %d answering again", trials.Down, trials.Flaky, trials.Answering)
	line("alarms", "%d raised, %d heard, %d trials, %.0f%% of its ration left", trials.Raised, trials.Heard, trials.Trials, 100*trials.Ration)
	line("disk", "%s free", humanize.IBytes(s.DiskFree))
	for _, problem := range s.Problems {
		line("PROBLEM", "%s", problem)
	}
}
