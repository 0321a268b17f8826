package pace_test

import (
	"bytes"
	"context"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/access/pace"
	"github.com/auditmesh/auditmesh/internal/access/upload"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/provider"
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

const url = "http://provider.example"

var archive, own = meshtest.Key("archive"), meshtest.Key("provider")

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newDaemon(t *testing.T) *provider.Server {
	return newDaemonWith(t, provider.ArchiveOnly(archive.Public().Sign), nil)
}

func newDaemonWith(t *testing.T, authority *provider.Authority, network *fetch.Config) *provider.Server {
	folder, err := folderstore.Open(t.TempDir())
	check(t, err)
	d := provider.NewServer(provider.Config{Store: folder, Secret: own, Authority: authority, Fetch: network})
	t.Cleanup(d.Close)
	return d
}

func send(t *testing.T, over *http.Client, data []byte) {
	check(t, upload.Uploader{HTTP: over, Secret: archive}.Upload(t.Context(), url, own.Public().Sign, content.ID(data), uint64(len(data)), bytes.NewReader(data)))
}

func TestAllTransfersButChallengesGiveWayOnTheLine(t *testing.T) {
	d, data, socket := newDaemon(t), make([]byte, 100_000), new(pace.AskedSocket)
	id, over := content.ID(data), socket.Client(d)
	send(t, over, data)
	if len(socket.Offers) == 0 || socket.Offers[0] != pace.FirstOffer {
		t.Errorf("an upload was offered the windows %v", socket.Offers)
	}
	for r, want := range map[content.Range]bool{
		{Length: 1}: false, {Length: batch.MaxChunks * batch.ChunkBytes}: false,
		{Length: 1, Grouped: true}: true, {Length: 5 << 10}: true, {Length: content.GroupSize}: true, {Length: 100_000}: true,
	} {
		socket.Looks = 0
		resp, err := over.Get(url + string(content.AppendRead(nil, id, r)))
		check(t, err)
		if resp.Body.Close(); resp.StatusCode != http.StatusOK || socket.Looks > 0 != want {
			t.Errorf("%+v: status %d, after %d looks at its window", r, resp.StatusCode, socket.Looks)
		}
	}
}

const stranger, auditor = "198.51.100.1", "203.0.113.1"

var flooded = make([]byte, 100_000)

func shortReader(from string, chunks uint64, proxied bool) pace.Reader {
	path := content.AppendRead(nil, content.ID(flooded), content.Range{Length: chunks * batch.ChunkBytes})
	return pace.Reader{From: from, Path: string(path), Proxied: proxied}
}

// flood returns the longest wait in the router, and the slowest challenge.
func flood(t *testing.T, flooder pace.Reader, roster mesh.Roster) (queue, slowest time.Duration) {
	return pace.Flood(t, func(t *testing.T, dial pace.Dialer) http.Handler {
		authority := provider.ArchiveOnly(archive.Public().Sign)
		authority.Update(&mesh.Charter{Archive: archive.Public().Sign, Roster: roster})
		d := newDaemonWith(t, authority, &fetch.Config{Dial: func(ctx context.Context, _, address string) (net.Conn, error) { return dial(ctx, address) }})
		send(t, new(pace.AskedSocket).Client(d), flooded)
		return d
	}, flooder, shortReader(auditor, 1, flooder.Proxied))
}

var roster = mesh.Roster{{URL: "http://" + auditor + ":7401"}}

func TestAFloodOfShortReadsLeavesTheUplinkToChallenges(t *testing.T) {
	for name, c := range map[string]struct {
		flooder pace.Reader
		roster  mesh.Roster
	}{
		"of 4 KiB":                   {shortReader(stranger, batch.MaxChunks, false), roster},
		"as short as challenges":     {shortReader(stranger, 1, false), roster},
		"from the auditor's address": {shortReader(auditor, batch.MaxChunks, false), roster},
		"through a proxy":            {shortReader(stranger, 1, true), roster},
		"with no auditor known":      {shortReader(stranger, batch.MaxChunks, false), nil},
	} {
		if queue, slowest := flood(t, c.flooder, c.roster); max(queue, slowest) > fetch.DefaultTimeout/2 {
			t.Errorf("a flood %s made a queue of %v, and a challenge took %v", name, queue, slowest)
		}
	}
}

// See journal/limits/floods-of-short-reads.md.
//
// Limit (flood): A flood of short reads from many addresses, or through a proxy that names no reader, can fail a sound
// provider on a slow line or disk.
// To avoid it: Block it at the firewall. Have a proxy set `X-Forwarded-For`.
func TestLimitAFloodFromManyAddressesFillsTheUplink(t *testing.T) {
	_, slowest := flood(t, shortReader("", batch.MaxChunks, false), roster)
	knownbug.Expect(t, slowest > fetch.DefaultTimeout, "a challenge took %v", slowest)
}
