package connect

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// ArchiveFlags are shared by the archive's commands that reach providers or verdicts.
type ArchiveFlags struct{ Flags }

// Add adds the flags to cmd. The default genesis is the archive's own.
func (f *ArchiveFlags) Add(cmd *cobra.Command) {
	f.Flags.Add(cmd)
	genesis := cmd.PersistentFlags().Lookup("genesis")
	f.Genesis, genesis.DefValue, genesis.Usage = "", "", "the mesh's genesis `file` (default: the archive's own)"
}

// Fetcher returns a fetcher that may reach the networks of --allow, and loopback in a test mesh.
func (f *ArchiveFlags) Fetcher(a *archive.Archive) (*fetch.Fetcher, error) {
	allow, err := fetch.ParseAllow(f.Allow)
	if err != nil {
		return nil, exit.UsageError(err)
	}
	if a.Genesis != nil && a.Genesis.Test {
		allow = append(allow, fetch.Loopback...)
	}
	return fetch.New(fetch.Config{Allow: allow}), nil
}

// Client returns a client of the archive's mesh.
func (f *ArchiveFlags) Client(cmd *cobra.Command, a *archive.Archive) (*client.Client, error) {
	if a.Genesis == nil {
		return nil, errors.New("the mesh is not founded yet, so there is no verdict")
	}
	f.Genesis = cmp.Or(f.Genesis, a.Path(archive.GenesisFile))
	if g, err := mesh.LoadGenesis(f.Genesis); err == nil && g.ID() != a.Genesis.ID() {
		return nil, fmt.Errorf("%s is not the genesis of this archive's mesh", f.Genesis)
	}
	own := f.Flags
	if len(own.Options.Servers) == 0 && !own.Options.OnlyServers {
		own.Options.Servers = someSuccessors(a.Genesis.Charter.Roster, a.Version.Charter().Roster)
	}
	return own.Open(cmd)
}

// someSuccessors returns the URLs of a few auditors that were not among the founders. A client
// that has not followed the mesh knows only those, and all of them may have left.
func someSuccessors(founders, now mesh.Roster) (urls []string) {
	const few = 4
	for _, i := range rand.Perm(len(now)) {
		if len(urls) < few && !slices.ContainsFunc(founders, func(a mesh.Auditor) bool { return a.URL == now[i].URL }) {
			urls = append(urls, now[i].URL)
		}
	}
	return urls
}

// CheckAdopted returns deliver.ErrStale if the folder is behind a verdict, or on a rival chain.
// It also notes the verdict in the folder, so that no later word goes against it.
func CheckAdopted(a *archive.Archive, v *client.Verdict) error {
	if certificate, meshID := v.Certificate(); a.Genesis != nil && meshID == a.Genesis.ID() {
		_ = deliver.NoteCertificate(a, certificate) // a folder that cannot be written can still be read
	}
	return deliver.CheckAdopted(a, mesh.CatalogRef{Seq: v.CatalogVersion(), Root: v.CatalogRoot()})
}
