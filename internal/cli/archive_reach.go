package cli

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
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// meshFlags are shared by the archive's commands that reach providers or verdicts.
type meshFlags struct{ clientFlags }

func (f *meshFlags) add(cmd *cobra.Command) {
	f.clientFlags.add(cmd)
	genesis := cmd.PersistentFlags().Lookup("genesis")
	f.genesis, genesis.DefValue, genesis.Usage = "", "", "the mesh's genesis `file` (default: the archive's own)"
}

func (f *meshFlags) fetcher(a *archive.Archive) (*fetch.Fetcher, error) {
	allow, err := fetch.ParseAllow(f.allow)
	if err != nil {
		return nil, usageError(err)
	}
	if a.Genesis != nil && a.Genesis.Test {
		allow = append(allow, fetch.Loopback...)
	}
	return fetch.New(fetch.Config{Allow: allow}), nil
}

// client returns a client of the archive's mesh.
func (f *meshFlags) client(cmd *cobra.Command, a *archive.Archive) (*client.Client, error) {
	if a.Genesis == nil {
		return nil, errors.New("the mesh is not founded yet, so there is no verdict")
	}
	f.genesis = cmp.Or(f.genesis, a.Path(archive.GenesisFile))
	if g, err := mesh.LoadGenesis(f.genesis); err == nil && g.ID() != a.Genesis.ID() {
		return nil, fmt.Errorf("%s is not the genesis of this archive's mesh", f.genesis)
	}
	own := f.clientFlags
	if len(own.options.Servers) == 0 && !own.options.OnlyServers {
		own.options.Servers = someSuccessors(a.Genesis.Charter.Roster, a.Version.Charter().Roster)
	}
	return own.open(cmd)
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

// checkAdopted returns archive.ErrStale if the folder is behind a verdict, or on a rival chain.
func checkAdopted(a *archive.Archive, v *client.Verdict) error {
	return deliver.CheckAdopted(a, mesh.CatalogRef{Seq: v.CatalogVersion(), Root: v.CatalogRoot()})
}
