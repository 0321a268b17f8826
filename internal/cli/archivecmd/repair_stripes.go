package archivecmd

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/rebuild"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/cli/streams"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/httpd"
	"github.com/auditmesh/auditmesh/internal/system/port"
)

// rebuildStripes is the second half of a repair. It adds what it does to got.
func (f *repairFlags) rebuildStripes(ctx context.Context, a *archive.Archive, got *place.Copied) error {
	if health.CodingOf(a.Version) == nil {
		return nil
	}
	how := f.copies.Copying
	rebuilder := &rebuild.Rebuilder{Patience: f.policy.Patience, Workers: f.workers, Suspect: func(p mesh.ProviderID) { transfer.NoteFailedRead(a, p) }}
	found, err := rebuilder.Survey(a, how.Verdict())
	if err != nil {
		return err
	}
	did, err := rebuilder.Round(ctx, a, found, how, place.NewBudget(how.MaxBytes-min(got.Bytes, how.MaxBytes)))
	did.AddTo(got)
	return err
}

func (f *repairFlags) checkWorkers() error {
	for _, worker := range f.workers {
		if u, err := url.Parse(worker); err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Host == "" {
			return fmt.Errorf("--worker needs a URL such as http://10.0.0.5:7603, not %q", worker)
		}
	}
	return nil
}

// stripesStatus is the part of 'repair status' that is about stripes.
type stripesStatus struct {
	health.StripeSurvey
	// Worst has the stripes that are to be rebuilt, have no shard to spare, or cannot be read.
	Worst archive.Listing[health.StripeNeed] `json:"worst"`

	providers []catalog.Provider
}

// statusOfStripes returns nil if the archive has none.
func statusOfStripes(storage *health.Storage) (*stripesStatus, error) {
	if storage.Judge.Policy.Coding == nil {
		return nil, nil
	}
	found, err := storage.Survey()
	s := &stripesStatus{StripeSurvey: found, providers: storage.Stripes.Version.Providers()}
	for _, need := range found.Needs {
		s.Worst.Add(need)
	}
	return s, err
}

func (s *stripesStatus) print(w io.Writer, coded int64) {
	fmt.Fprintf(w, "\n%d stripes hold %s in %s of shards, and %d items lie only in them. %d need rebuilding, and %d cannot be read.\n",
		s.Stripes, humanize.IBytes(s.Bytes), humanize.IBytes(s.Rented), coded, s.ToRebuild, s.Unreadable)
	if s.AtRisk > 0 {
		fmt.Fprintf(w, "%d cannot be read if one more of their holders goes down.\n", s.AtRisk)
	} else if s.Unreadable == 0 {
		fmt.Fprintf(w, "Each stays readable if %d more of its holders go down.\n", s.LeastMargin)
	}
	printStripeNeeds(w, s.Worst, s.providers)
}

func printStripeNeeds(w io.Writer, needs archive.Listing[health.StripeNeed], providers []catalog.Provider) {
	if needs.Count > 0 {
		fmt.Fprint(w, "\nSTRIPE\tCODE\tSHARDS\tSERVED\tTO REBUILD\tNOT SERVED BY\n")
	}
	printFirst(w, needs, func(n health.StripeNeed) string {
		var down []string
		for _, p := range n.Unserved {
			down = append(down, providers[p].Name)
		}
		return fmt.Sprintf("%s\t%s\t%d\t%d\t%d\t%s", n.ID, n.Code, n.Present, n.Served, n.Missing, strings.Join(down, ", "))
	})
}

type workFlags struct {
	listen, spool string
	keys, allow   []string
}

func workCommand() *cobra.Command {
	f := new(workFlags)
	cmd := &cobra.Command{
		Use:   "work",
		Short: "Rebuild stripes for an archive's service, over this machine's line",
		Long: `A worker reads shards from providers, computes the missing ones and uploads them, when a
'repair' that was given its URL with --worker asks. It needs no secret, archive folder or
genesis. It obeys only calls that one of the given public keys has signed; 'archive keys'
shows them. Each stripe under way takes 4 to 12 GiB in the folder of --spool.`,
		Example: "  auditmesh repair work --listen 10.0.0.5:7603 --key 3b6a27bc... --spool /var/tmp/auditmesh",
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return f.run(cmd) },
	}
	cmd.Flags().StringVar(&f.listen, "listen", "127.0.0.1:7603", "`address` for the service's calls")
	cmd.Flags().StringVar(&f.spool, "spool", ".", "`folder` for temporary files")
	cmd.Flags().StringSliceVar(&f.keys, "key", nil, "a public `key` of the archive, in hex; may be repeated")
	cmd.Flags().StringSliceVar(&f.allow, "allow", nil, "private or loopback `networks` that providers may be in")
	return cmd
}

func (f *workFlags) run(cmd *cobra.Command) error {
	allow, err := fetch.ParseAllow(f.allow)
	obeys := make([]keys.SignKey, len(f.keys))
	for i, text := range f.keys {
		err = errors.Join(err, obeys[i].UnmarshalText([]byte(text)))
	}
	if len(obeys) == 0 {
		err = errors.Join(err, errors.New("give the public key that the service signs with, as --key"))
	}
	if err != nil {
		return exit.UsageError(err)
	}
	probe, err := durable.Nameless(f.spool)
	if err != nil {
		return fmt.Errorf("--spool: %w", err)
	}
	probe.Close()
	listener, err := port.Listen(f.listen)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	log, flush := streams.StartTextLog(cmd)
	defer flush()
	log.Info("working", "address", listener.Addr())
	worker := rebuild.NewServer(fetch.New(fetch.Config{Allow: allow}), f.spool, obeys, log)
	return httpd.Serve(cmd.Context(), &http.Server{Handler: worker, ReadHeaderTimeout: time.Minute}, listener, time.Second)
}
