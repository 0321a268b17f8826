package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/provider"
)

func newProviderCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "provider",
		Short: "Serve items and run jobs for an archive",
		Example: `  auditmesh provider serve --dir /srv/items --key provider.key --genesis genesis.json
  auditmesh provider check attic`,
	}
	cmd.AddCommand(newProviderServeCommand(), newProviderHashCommand(), newProviderCheckCommand(), newProviderPruneCommand())
	return cmd
}

// providerStoreFlags choose a folder or a bucket.
type providerStoreFlags struct {
	dir    string
	bucket provider.BucketConfig
}

func (f *providerStoreFlags) add(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.dir, "dir", "", "`folder` that holds the store")
	cmd.Flags().StringVar(&f.bucket.URL, "bucket", "",
		"S3 store, as `https://HOST/BUCKET[/PREFIX]`; keys come from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	cmd.Flags().StringVar(&f.bucket.Region, "region", "", "the bucket's `region` (default: ask the server)")
	cmd.MarkFlagsOneRequired("dir", "bucket")
	cmd.MarkFlagsMutuallyExclusive("dir", "bucket")
}

func (f *providerStoreFlags) open(ctx context.Context) (provider.Store, error) {
	if f.bucket.URL == "" {
		return provider.OpenFolder(f.dir)
	}
	f.bucket.AccessKey, f.bucket.SecretKey = os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY")
	return provider.OpenBucket(ctx, f.bucket)
}

type providerServeFlags struct {
	store           providerStoreFlags
	listen, admin   string
	key, archiveKey string
	mesh            clientFlags
	config          provider.Config
}

func newProviderServeCommand() *cobra.Command {
	var f providerServeFlags
	cmd := &cobra.Command{
		Use:   "serve",
		Short: "Serve verified reads, and take uploads and jobs",
		Long: `Serves the items of a folder or an S3 bucket to anyone, with proofs.

With --key it also takes uploads and jobs, from the archive and the clients that
it has authorized, which it learns from the mesh's verdicts. Before there is a
genesis, --archive-key lets the archive upload. Without --key it is read-only.`,
		Example: `  auditmesh provider serve --dir /srv/items --key provider.key --genesis genesis.json --jobs 2
  auditmesh provider serve --bucket https://s3.example.org/items`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return f.serve(cmd) },
	}
	f.store.add(cmd)
	f.mesh.add(cmd)
	cmd.Flag("state").Usage = "`folder` that records the latest verdict (default: inside --dir, or under ~/.local/state/auditmesh)"
	flags := cmd.Flags()
	flags.StringVar(&f.listen, "listen", ":7500", "`address` for reads, uploads and jobs")
	flags.StringVar(&f.admin, "metrics", "", "`address` for /metrics, /healthz and /readyz (default: off)")
	flags.StringVar(&f.key, "key", "", "the provider's secret key `file`")
	flags.StringVar(&f.archiveKey, "archive-key", "", "the archive's public signing key in `hex`, in place of --genesis")
	flags.IntVar(&f.config.Jobs, "jobs", 0, "how many jobs may run at once (default: take no jobs)")
	flags.IntVar(&f.config.Connections, "max-connections", provider.DefaultConnections, "most connections open at once")
	f.config.MinFree = provider.DefaultMinFree
	flags.Var((*byteCount)(&f.config.MinFree), "min-free", "disk space that uploads must leave")
	cmd.MarkFlagsMutuallyExclusive("genesis", "archive-key")
	return cmd
}

func (f *providerServeFlags) serve(cmd *cobra.Command) (err error) {
	if err := f.check(cmd); err != nil {
		return usageError(err)
	}
	ctx, log := cmd.Context(), slog.New(slog.NewJSONHandler(cmd.ErrOrStderr(), nil))
	f.config.Log = log
	if f.config.Store, err = f.store.open(ctx); err != nil {
		return err
	}
	if err := f.authorize(cmd); err != nil {
		return err
	}
	listen := net.ListenConfig{KeepAlive: -1} // the server's own limits end dead connections
	listen.SetMultipathTCP(false)
	public, err := listen.Listen(ctx, "tcp", f.listen)
	if err != nil {
		return err
	}
	defer public.Close()
	var admin net.Listener
	if f.admin != "" {
		if admin, err = listen.Listen(ctx, "tcp", f.admin); err != nil {
			return err
		}
	}
	server := provider.NewServer(f.config)
	defer server.Close()
	log.Info("serving", "address", public.Addr().String(), "uploads", f.config.Authority != nil, "jobs", f.config.Jobs)
	defer log.Info("stopped")
	return server.Serve(ctx, public, admin)
}

func (f *providerServeFlags) check(cmd *cobra.Command) error {
	switch {
	case f.key == "" && (cmd.Flag("genesis").Changed || f.archiveKey != "" || f.config.Jobs != 0):
		return errors.New("taking uploads or jobs needs --key")
	case f.config.Jobs != 0 && f.archiveKey != "":
		return errors.New("--jobs needs --genesis, not --archive-key")
	case f.config.Jobs < 0 || f.config.Connections < 1:
		return errors.New("--jobs must not be negative, and --max-connections must be positive")
	}
	return nil
}

func (f *providerServeFlags) authorize(cmd *cobra.Command) (err error) {
	if f.key == "" {
		return nil
	}
	if f.config.Secret, err = keys.Load(f.key); err != nil {
		return err
	}
	if err := f.note(provider.KeyUser(f.config.Secret.Public().Sign)); err != nil {
		return err
	}
	if f.archiveKey == "" {
		return f.follow(cmd)
	}
	var archive keys.SignKey
	if err := archive.UnmarshalText([]byte(f.archiveKey)); err != nil {
		return usageError(fmt.Errorf("--archive-key: %w", err))
	}
	f.config.Authority = provider.ArchiveOnly(archive)
	return nil
}

// note tells `provider prune` whom a folder is served for.
func (f *providerServeFlags) note(user provider.User) error {
	if folder, ok := f.config.Store.(*provider.Folder); ok {
		return folder.Note(user)
	}
	return nil
}

func (f *providerServeFlags) follow(cmd *cobra.Command) error {
	genesis, err := mesh.LoadGenesis(f.mesh.genesis)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w; until the mesh is founded, give --archive-key in place of --genesis", err)
	} else if err != nil {
		return err
	}
	if err := f.note(provider.MeshUser(genesis.Name)); err != nil {
		return err
	}
	if folder, ok := f.config.Store.(*provider.Folder); ok && f.mesh.options.StateDir == "" {
		f.mesh.options.StateDir = folder.StateDir()
	}
	c, err := f.mesh.open(cmd)
	if err != nil {
		return err
	}
	f.config.Authority = provider.Follow(cmd.Context(), genesis, f.config.Log, func(ctx context.Context) (*mesh.Charter, error) {
		v, err := c.Latest(ctx)
		if err != nil {
			return nil, err
		}
		return v.Charter(), nil
	})
	return nil
}
