// Package parts moves modules, manifests and their parts by hash. A client leaves each with a few
// auditors, its keepers, which the hash fixes. A runner asks any auditor, and that gets it from the keepers.
// So the client sends each once, and the load of a large batch spreads over the whole roster.
package parts

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// MaxKeepers is how many auditors may be asked to keep a part. If a third of the roster lies, all of them do once in 43 million.
	MaxKeepers = 16
	// Large is the size above which a module without a manifest also travels by way of auditors.
	Large = 64 << 10
	// leastRate, in bytes a second, is the slowest at which a transfer goes to no further auditor.
	leastRate = 100 << 10

	// PermitQuery has a job.Permit, in a request to an auditor.
	PermitQuery = "permit"
	// LocalQuery tells an auditor not to ask the keepers.
	LocalQuery = "local"
)

var pace = remote.Pace{Hedge: time.Second, Width: 8}

// Path returns where auditors serve and take a part, relative to their URLs.
func Path(hash mesh.Hash) string { return job.ModulePath[1:] + hash.String() }

// Auditors is a roster, and the way to reach it.
type Auditors struct {
	Roster mesh.Roster
	HTTP   *http.Client
}

func (a Auditors) server(auditor mesh.Auditor) remote.Server {
	return remote.Server{URL: strings.TrimRight(auditor.URL, "/"), HTTP: a.HTTP}
}

// Keepers returns the auditors with which a part is left, in the order in which they are asked.
func (a Auditors) Keepers(hash mesh.Hash) (servers []remote.Server) {
	lots := make(map[mesh.AuditorID]mesh.Hash, len(a.Roster))
	for _, auditor := range a.Roster {
		lots[auditor.ID] = mesh.Sum("job part keeper", hash[:], binary.BigEndian.AppendUint64(nil, uint64(auditor.ID)))
	}
	ordered := slices.SortedFunc(slices.Values(a.Roster), func(x, y mesh.Auditor) int {
		first, second := lots[x.ID], lots[y.ID]
		return bytes.Compare(first[:], second[:])
	})
	for _, auditor := range ordered[:min(len(ordered), MaxKeepers)] {
		servers = append(servers, a.server(auditor))
	}
	return servers
}

// Fetch returns the part with a hash, which has at most limit bytes, from its keepers. With a
// permit it first asks an auditor at random. It checks the hash.
func (a Auditors) Fetch(ctx context.Context, hash mesh.Hash, limit uint64, permit string) ([]byte, error) {
	servers, name := a.Keepers(hash), Path(hash)
	if permit != "" && len(a.Roster) > 0 {
		servers = slices.Insert(servers, 0, a.server(a.Roster[rand.IntN(len(a.Roster))]))
		name += "?" + PermitQuery + "=" + permit
	}
	found := make(chan []byte, len(servers))
	_, err := remote.Spread(ctx, servers, 1, pace, func(ctx context.Context, from remote.Copy) error {
		body, err := from.Stream(ctx, name)
		if err != nil {
			return err
		}
		defer body.Close()
		from.Extend(transferTime(min(limit, job.PartBytes*8)))
		data, err := io.ReadAll(io.LimitReader(body, int64(limit)))
		if err != nil {
			return err
		}
		if job.ModuleHash(data) != hash {
			return errors.New("it sends other bytes")
		}
		found <- data
		return nil
	})
	if err != nil {
		return nil, err
	}
	return <-found, nil
}

func transferTime(size uint64) time.Duration {
	return remote.Large.Hedge + time.Duration(size)*time.Second/leastRate
}
