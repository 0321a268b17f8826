// Package providercmd has the provider command, which runs the daemon and manages its store and its
// membership.
package providercmd

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/prometheus/common/model"
	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/cli/connect"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/cli/option"
	"github.com/auditmesh/auditmesh/internal/cli/streams"
	"github.com/auditmesh/auditmesh/internal/job/sandbox"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/provider"
	"github.com/auditmesh/auditmesh/internal/provider/bucketstore"
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
	"github.com/auditmesh/auditmesh/internal/provider/member"
	"github.com/auditmesh/auditmesh/internal/provider/scrub"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
	"github.com/auditmesh/auditmesh/internal/system/port"
)

// NewCommand returns the command 'auditmesh provider'.
func NewCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "provider",
		Short: "Serve items and run jobs for an archive",
		Example: `  auditmesh provider join am1_... --dir /srv/items --capacity 2TB
  auditmesh provider serve --dir /srv/items
  auditmesh provider check attic`,
	}
	cmd.AddCommand(newProviderJoinCommand(), newProviderStatusCommand(), newProviderSetCommand(), newProviderAwayCommand(), newProviderLeaveCommand())
	cmd.AddCommand(newProviderServeCommand(), newProviderHashCommand(), newProviderCheckCommand(), newProviderPruneCommand(),
		newProviderHideUploadsCommand(), newProviderAcceptLossCommand(), newProviderServiceCommand())
	return cmd
}

// providerStoreFlags choose a folder or a bucket.
type providerStoreFlags struct {
	dir    string
	bucket bucketstore.Config
}

func (f *providerStoreFlags) add(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.dir, "dir", "", "`folder` that holds the store")
	cmd.Flags().StringVar(&f.bucket.URL, "bucket", "",
		"S3 store, as `https://HOST/BUCKET[/PREFIX]`; keys come from AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_SESSION_TOKEN, or from AWS_SHARED_CREDENTIALS_FILE")
	cmd.Flags().StringVar(&f.bucket.Region, "region", "", "the bucket's `region` (default: ask the server)")
	cmd.MarkFlagsOneRequired("dir", "bucket")
	cmd.MarkFlagsMutuallyExclusive("dir", "bucket")
}

func (f *providerStoreFlags) open(ctx context.Context) (storage.Store, error) {
	if f.bucket.URL == "" {
		return folderstore.Open(f.dir)
	}
	return f.openBucket(ctx)
}

func (f *providerStoreFlags) openBucket(ctx context.Context) (*bucketstore.Bucket, error) {
	f.bucket.AccessKey, f.bucket.SecretKey = os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY")
	f.bucket.SessionToken = os.Getenv("AWS_SESSION_TOKEN")
	if f.bucket.AccessKey == "" {
		f.bucket.CredentialsFile = os.Getenv("AWS_SHARED_CREDENTIALS_FILE")
	}
	return bucketstore.Open(ctx, f.bucket)
}

// abortUploads tidies a bucket after a writer that was killed. A folder's scratch files are swept as it is opened.
func abortUploads(ctx context.Context, store storage.Store) error {
	if bucket, ok := store.(*bucketstore.Bucket); ok {
		return bucket.AbortUploads(ctx)
	}
	return nil
}

type providerServeFlags struct {
	verdicts        *ownVerdicts   // nil unless the daemon follows a mesh
	member          *member.Folder // nil unless join has been run in the store
	joined          joinedNote
	agent           *member.Agent // likewise
	joining         bool          // the command is join
	logLevel        slog.LevelVar
	store           providerStoreFlags
	listen, admin   string
	port            int // that listen has led to
	key, archiveKey string
	mesh            connect.Flags
	reach           reachFlags
	care            careFlags
	config          provider.Config
}

func newProviderServeCommand() *cobra.Command { return new(providerServeFlags).command() }

func (f *providerServeFlags) command() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "serve",
		Short: "Serve verified reads, and take uploads and jobs",
		Long: `Serves the items of a folder or an S3 bucket to anyone, with proofs.
After 'provider join' it needs only --dir.

With --key it also takes uploads and jobs, from the archive and the clients that
it has authorized, which it learns from the mesh's verdicts. Before there is a
genesis, --archive-key lets the archive upload. Without --key it is read-only.
The archive can also assign it copies, which it fetches from other providers.
After 'provider join', or with --prune, it deletes the copies that the archive
has released, once --keep has passed.`,
		Example: `  auditmesh provider serve --dir /srv/items --key provider.key --genesis genesis.json --jobs 2
  auditmesh provider serve --bucket https://s3.example.org/items`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return f.serve(cmd) },
	}
	f.store.add(cmd)
	f.mesh.Add(cmd)
	f.reach.add(cmd)
	f.care.add(cmd)
	cmd.Flag("state").Usage = "`folder` for the latest verdict and the daemon's notes (default: inside --dir, and under ~/.local/state/auditmesh)"
	flags := cmd.Flags()
	flags.StringVar(&f.listen, "listen", ":7500", "`address` for reads, uploads and jobs")
	flags.StringVar(&f.admin, "metrics", "", "`address` for /metrics, /healthz and /readyz (default: off)")
	flags.StringVar(&f.key, "key", "", "the provider's secret key `file`")
	flags.StringVar(&f.archiveKey, "archive-key", "", "the archive's public signing key in `hex`, in place of --genesis")
	flags.IntVar(&f.config.Jobs, "jobs", 0, "how many jobs may run at once (default: take no jobs)")
	flags.IntVar(&f.config.Connections, "max-connections", provider.DefaultConnections, "most connections open at once")
	f.config.MinFree = provider.DefaultMinFree
	flags.Var((*option.ByteCount)(&f.config.MinFree), "min-free", "disk space that uploads must leave")
	flags.Var((*option.ByteCount)(&f.config.Capacity), "capacity", "most bytes of uploads to hold, whoever sends them (default: the capacity in the archive's catalog)")
	flags.Var((*option.ByteCount)(&f.config.DownloadRate), "download-rate", "most bytes a second for all downloads together, such as 2MB (default: what the link has to spare)")
	flags.Var((*option.ByteCount)(&f.config.MonthlyDownloads), "monthly-downloads", "refuse downloads after this many bytes in a calendar month (default: no limit)")
	flags.Var((*option.ByteCount)(&f.config.ReceiveRate), "receive-rate", "most bytes a second for new copies, uploaded or fetched (default: what the link has to spare)")
	flags.Var((*model.Duration)(&f.config.ScrubEvery), "scrub-every", "read every byte once in this time, to find damage; 0 turns that off (default: 30d for a folder, and off for a bucket)")
	flags.Lookup("scrub-every").DefValue = "" // so that the help shows no second default
	cmd.MarkFlagsMutuallyExclusive("genesis", "archive-key")
	return cmd
}

func (f *providerServeFlags) serve(cmd *cobra.Command) (err error) {
	if err := f.recallMember(cmd); err != nil {
		return err
	}
	if err := f.check(cmd); err != nil {
		return exit.UsageError(err)
	}
	if !cmd.Flag("scrub-every").Changed && f.store.bucket.URL == "" { // reading a bucket costs money
		f.config.ScrubEvery = scrub.DefaultEvery
	}
	f.config.Fetch = new(fetch.Config)
	if f.config.Fetch.Allow, err = fetch.ParseAllow(f.mesh.Allow); err != nil {
		return exit.UsageError(fmt.Errorf("--allow: %w", err))
	}
	ctx := cmd.Context()
	log, flush := streams.StartLog(cmd.ErrOrStderr(), slog.NewJSONHandler, &slog.HandlerOptions{Level: &f.logLevel})
	defer flush()
	f.config.Log = log
	if err := f.openStore(ctx); err != nil {
		return err
	}
	if f.store.bucket.SessionToken != "" {
		log.Warn("the daemon cannot renew AWS_SESSION_TOKEN; give temporary keys in AWS_SHARED_CREDENTIALS_FILE instead")
	}
	if err := f.authorize(cmd); err != nil {
		return err
	}
	listen := net.ListenConfig{KeepAlive: -1} // the server's own limits end dead connections
	listen.SetMultipathTCP(false)
	public, err := port.ListenWith(ctx, listen, f.listen)
	if err != nil {
		return err
	}
	f.port = public.Addr().(*net.TCPAddr).Port
	if f.member != nil {
		f.prepareMember(cmd)
	}
	if f.reach.wanted() {
		public = f.reach.start(public, &f.config)
	}
	defer public.Close()
	var admin net.Listener
	if f.admin != "" {
		if admin, err = port.ListenWith(ctx, listen, f.admin); err != nil {
			return err
		}
	}
	if err := abortUploads(ctx, f.config.Store); err != nil {
		log.Warn("cannot drop the bucket's unfinished uploads", "error", err)
	}
	server := provider.NewServer(f.config)
	defer server.Close()
	if f.verdicts != nil {
		go f.repeatRecords(ctx, server)
		go server.CheckCopies(ctx, f.verdicts, f.verdicts.client.Genesis().Schedule, log)
		stop, err := f.startCare(cmd, server)
		if err != nil {
			return err
		}
		defer stop()
	}
	if err := sandbox.Available(); err != nil && f.config.Jobs > 0 {
		log.Warn("this provider serves its items, and refuses every job", "error", err)
	}
	log.Info("serving", "address", public.Addr().String(), "uploads", f.config.Authority != nil, "jobs", f.config.Jobs)
	defer log.Info("stopped")
	if f.member != nil {
		return f.serveAsMember(cmd, server, public, admin)
	}
	return server.Serve(ctx, public, admin)
}

func (f *providerServeFlags) check(cmd *cobra.Command) error {
	switch {
	case f.key == "" && (cmd.Flag("genesis").Changed || f.archiveKey != "" || f.config.Jobs != 0):
		return errors.New("taking uploads or jobs needs --key")
	case f.config.Jobs != 0 && f.archiveKey != "":
		return errors.New("--jobs needs --genesis, not --archive-key")
	case f.config.ScrubEvery > 0 && f.config.ScrubEvery < 10*time.Second:
		return errors.New("--scrub-every is too short; give a time such as 30d, or 0")
	case f.config.Jobs < 0 || f.config.Connections < 1:
		return errors.New("--jobs must not be negative, and --max-connections must be positive")
	}
	return errors.Join(f.reach.check(f.key != ""), f.care.check(f.key != "" && f.archiveKey == ""))
}

// openStore loads the key, finds the daemon's notes, and opens the store that those name.
func (f *providerServeFlags) openStore(ctx context.Context) (err error) {
	var key keys.SignKey
	if f.key != "" {
		if f.config.Secret, err = keys.Load(f.key); err != nil {
			return err
		}
		key = f.config.Secret.Public().Sign
	}
	if f.config.Notes, err = f.store.notes(f.mesh.Options.StateDir, key); err != nil && f.config.MonthlyDownloads > 0 {
		return fmt.Errorf("--monthly-downloads needs --state for its count: %w", err)
	}
	if f.store.bucket.URL != "" {
		f.config.Store, err = f.openServedBucket(ctx)
	} else {
		f.config.Store, err = openNotedFolder(f.store.dir, f.config.Notes)
	}
	return err
}

// bucketPatience is how long a daemon that is starting waits for its bucket to show a wrong name or key.
const bucketPatience = 5 * time.Second

// openServedBucket is openBucket that also takes a bucket which hangs, as a running daemon would.
func (f *providerServeFlags) openServedBucket(ctx context.Context) (*bucketstore.Bucket, error) {
	limited, cancel := context.WithTimeout(ctx, bucketPatience)
	defer cancel()
	bucket, err := f.store.openBucket(limited)
	if err != nil && bucket != nil && limited.Err() != nil && ctx.Err() == nil {
		f.config.Log.Warn("the bucket does not answer; the daemon starts, and is not ready until it does", "error", err)
		return bucket, nil
	}
	return bucket, err
}

// openNotedFolder opens a folder that takes no change unless it has the store that the daemon's notes name, if they name one.
func openNotedFolder(dir, notes string) (*folderstore.Folder, error) {
	id, _ := provider.NotedStore(notes) // no store matches a note that cannot be read, and the daemon logs why
	return folderstore.OpenExpecting(dir, id)
}

func (f *providerServeFlags) authorize(cmd *cobra.Command) error {
	if f.key == "" {
		f.config.Users = []folderstore.User{folderstore.Keyless}
		return nil
	}
	f.config.Users = []folderstore.User{folderstore.KeyUser(f.config.Secret.Public().Sign)}
	if err := f.chooseAuthority(cmd); err != nil {
		return err
	}
	if folder, ok := f.config.Store.(*folderstore.Folder); ok {
		return folder.Enter(f.config.Users...)
	}
	return nil
}

// chooseAuthority sets whose orders a daemon with a key takes.
func (f *providerServeFlags) chooseAuthority(cmd *cobra.Command) error {
	if f.archiveKey == "" {
		return f.follow(cmd)
	}
	var archive keys.SignKey
	if err := archive.UnmarshalText([]byte(f.archiveKey)); err != nil {
		return exit.UsageError(fmt.Errorf("--archive-key: %w", err))
	}
	f.config.Authority, f.config.Users = provider.ArchiveOnly(archive), append(f.config.Users, folderstore.ArchiveUser(archive))
	return nil
}

// notes returns the folder for the daemon's notes on this store and key. It
// is outside the store unless --state says otherwise, to outlast its disk.
func (f *providerStoreFlags) notes(state string, key keys.SignKey) (_ string, err error) {
	store := f.bucket.URL
	if store == "" {
		if store, err = filepath.Abs(f.dir); err != nil {
			return "", err
		}
		store = osfile.Fold(store)
	}
	if state == "" {
		if state, err = durable.StateHome(); err != nil {
			return "", err
		}
	}
	return filepath.Join(state, "store-"+mesh.Sum("store notes", key[:], []byte(store)).Short()), nil
}
