package clientcmd

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"net/http"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/cli/connect"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/cli/option"
	"github.com/auditmesh/auditmesh/internal/cli/streams"
	"github.com/auditmesh/auditmesh/internal/gateway"
	"github.com/auditmesh/auditmesh/internal/member"
	"github.com/auditmesh/auditmesh/internal/system/port"
)

type gatewayFlags struct {
	mesh                      connect.Flags
	member                    connect.MemberFlag
	sharePrivate              bool
	listen, s3Listen, metrics string
	hosts                     []string
	cache                     option.ByteCount
}

// NewGatewayCommand returns the command 'auditmesh gateway'.
func NewGatewayCommand() *cobra.Command {
	f := &gatewayFlags{cache: 256 << 20}
	cmd := &cobra.Command{
		Use:   "gateway",
		Short: "Serve the archive to browsers, curl, rclone and S3 clients",
		Long: `Serve the archive for reading, with only its genesis. Every byte is verified before
it is sent. If a holder fails, the read goes on from another.

Plain HTTP has /items/ID, /files/PATH, and listings at /files/FOLDER/. Over S3, each
published folder is a bucket, and any credentials will do.

With --member-key it also serves that member's private folders, as GROUP/FOLDER@EDITION.`,
		Example: `  auditmesh gateway
  auditmesh gateway --listen :7900 --s3-listen :7901 --host data.example.org --cache 4GiB`,
		Args: cobra.NoArgs,
		RunE: f.serve,
	}
	flags := cmd.Flags()
	flags.StringVar(&f.listen, "listen", "127.0.0.1:7900", "`address` for plain HTTP, or \"\" for none")
	flags.StringVar(&f.s3Listen, "s3-listen", "127.0.0.1:7901", "`address` for S3, or \"\" for none")
	flags.StringVar(&f.metrics, "metrics", "", "`address` for /metrics, /healthz and /readyz (default: off)")
	option.WordListVar(flags, &f.hosts, "host", "host `name` that requests may use, besides localhost and IP addresses")
	flags.Var(&f.cache, "cache", "memory for items that are read often")
	flags.BoolVar(&f.sharePrivate, "share-private", false, "with --member-key, let other machines read the private folders; the gateway checks no credentials")
	f.member.Add(cmd)
	for _, name := range []string{"member-key", "share-private"} { // a setting that is meant for get must not open a public gateway
		_ = flags.SetAnnotation(name, option.NoSetting, nil)
	}
	return f.mesh.Add(cmd)
}

func (f *gatewayFlags) check() error {
	if f.listen == "" && f.s3Listen == "" {
		return errors.New("--listen and --s3-listen are both empty, so there is nothing to serve")
	}
	for _, host := range f.hosts {
		if strings.ContainsAny(host, ":/*") {
			return fmt.Errorf("--host %q must be one name such as data.example.org, without a scheme or port", host)
		}
	}
	return nil
}

func (f *gatewayFlags) serve(cmd *cobra.Command, _ []string) error {
	if err := f.check(); err != nil {
		return exit.UsageError(err)
	}
	key, err := f.member.Load()
	if err != nil {
		return err
	}
	log, flush := streams.StartTextLog(cmd)
	defer flush()
	f.mesh.Options.Progress = func(string) {}
	c, err := f.mesh.Open(cmd)
	if err != nil {
		return err
	}
	defer c.Close()
	names := member.NewReader(c, key)
	names.ByEdition, names.Warn = true, func(why error) { log.Warn("a private folder is behind", "why", why) }
	source := gateway.NewDecrypting(gateway.NewMesh(c), names)
	g := gateway.New(gateway.Config{Source: source, CacheBytes: int64(min(f.cache, math.MaxInt64)), Hosts: f.hosts, Log: log})

	handlers := map[net.Listener]http.Handler{}
	for _, service := range []struct {
		flag, address, serves string
		handler               http.Handler
	}{{"--listen", f.listen, "HTTP", g.HTTP()}, {"--s3-listen", f.s3Listen, "S3", g.S3()}, {"--metrics", f.metrics, "metrics", g.Admin()}} {
		if service.address == "" {
			continue
		}
		listener, err := port.Listen(service.address)
		if err != nil {
			return fmt.Errorf("%s: %w", service.flag, err)
		}
		defer listener.Close()
		if address, is := listener.Addr().(*net.TCPAddr); key != nil && !f.sharePrivate && service.flag != "--metrics" && (!is || !address.IP.IsLoopback()) {
			return exit.UsageError(fmt.Errorf("%s would let anyone who reaches it read the member's private folders; give a loopback address, or --share-private", service.flag))
		}
		handlers[listener] = service.handler
		log.Info("serving "+service.serves, "url", "http://"+listener.Addr().String())
	}

	var following sync.WaitGroup
	defer following.Wait()
	ctx, stop := context.WithCancel(cmd.Context())
	defer stop()
	following.Go(func() { source.Follow(ctx, log) })
	return g.Serve(ctx, handlers)
}
