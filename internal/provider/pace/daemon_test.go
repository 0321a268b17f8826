package pace_test

import (
	"bytes"
	"net/http"
	"testing"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/access/upload"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/provider"
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
	"github.com/auditmesh/auditmesh/internal/provider/pace"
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
	folder, err := folderstore.Open(t.TempDir())
	check(t, err)
	d := provider.NewServer(provider.Config{Store: folder, Secret: own, Authority: provider.ArchiveOnly(archive.Public().Sign)})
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

// A daemon that could tell these reads from challenges could serve auditors alone. docs/provider.md states the limit.
//
// Known issue (harm): Anyone can fail a sound provider on a slow line or disk, with a flood of reads of up to 4 KiB.
func TestKnownBugAFloodOfReadsAsShortAsChallengesFillsTheUplink(t *testing.T) {
	d, data := newDaemon(t), make([]byte, 100_000)
	send(t, new(pace.AskedSocket).Client(d), data)
	path := string(content.AppendRead(nil, content.ID(data), content.Range{Length: batch.MaxChunks * batch.ChunkBytes}))
	if longest := pace.Flood(t, d, path); longest <= fetch.DefaultTimeout {
		t.Errorf("a challenge would wait only %v, so the limit in docs/provider.md is out of date", longest)
	}
	t.Skip("a challenge would time out")
}
