package auditor

import (
	"bytes"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/job/jobfiles"
	"github.com/auditmesh/auditmesh/internal/job/parts"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

// countingUploads is a transport that counts the bytes that it sends in bodies.
type countingUploads struct {
	http.Transport
	bytes atomic.Int64
}

func (c *countingUploads) RoundTrip(r *http.Request) (*http.Response, error) {
	c.bytes.Add(r.ContentLength)
	return c.Transport.RoundTrip(r)
}

func TestAClientUploadsAPartOnceAndAnyAuditorServesItForAPermit(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c := running(t, nil)
		c.await(0, ReceiptObtained, 1)
		line := &countingUploads{Transport: http.Transport{DialContext: c.dial, DisableKeepAlives: true}}
		sender := parts.Sender{
			Auditors: parts.Auditors{Roster: c.Genesis.Charter.Roster, HTTP: &http.Client{Transport: line}},
			Key:      c.Archive, Mesh: c.Genesis.ID(), Epoch: c.current(),
		}
		module, unlisted := job.PartOf(job.WordCount), []byte("a part of another job")
		manifest := (&job.Manifest{Module: module}).Encode()
		data := map[job.Part][]byte{module: job.WordCount, job.PartOf(manifest): manifest, job.PartOf(unlisted): unlisted}
		for range 2 { // as by two runs of the program
			all := []job.Part{module, job.PartOf(manifest), job.PartOf(unlisted)}
			if err := new(parts.Deposits).Leave(t.Context(), sender, all, func(p job.Part) []byte { return data[p] }, parts.FewKeepers); err != nil {
				t.Fatal(err)
			}
		}
		if want := len(job.WordCount) + len(manifest) + len(unlisted); line.bytes.Load() != int64(want) {
			t.Errorf("the client sent %d bytes, for parts of %d", line.bytes.Load(), want)
		}
		// lacking returns the one auditor of four that is no keeper of a part.
		lacking := func(hash mesh.Hash) (found []mesh.AuditorID) {
			for id := range mesh.AuditorID(4) {
				if !(&jobfiles.Modules{Dir: c.dataDir(id, ModulesDir)}).Has(hash) {
					found = append(found, id)
				}
			}
			if len(found) != 1 {
				t.Fatalf("auditors %v lack the part", found)
			}
			return found
		}
		with := func(hash mesh.Hash, permit string) string { return parts.Path(hash) + "?permit=" + permit }
		permit, other := sender.Permit(job.ModuleHash(manifest)), job.ModuleHash(unlisted)
		forged := job.NewPermit(meshtest.Key("stranger"), c.Genesis.ID(), c.current(), module.Hash).Encode()
		id := lacking(module.Hash)[0]
		c.expect(http.StatusNotFound, http.MethodGet, id, parts.Path(module.Hash), nil)
		c.expect(http.StatusForbidden, http.MethodGet, id, with(module.Hash, forged), nil)
		c.expect(http.StatusForbidden, http.MethodPost, id, with(module.Hash, forged), nil)
		c.expect(http.StatusForbidden, http.MethodPost, id, with(module.Hash, permit), nil)
		c.expect(http.StatusForbidden, http.MethodPut, id, parts.Path(module.Hash), job.WordCount)
		c.expect(http.StatusNotFound, http.MethodGet, lacking(other)[0], with(other, permit), nil)
		if got := c.expect(http.StatusOK, http.MethodGet, id, with(module.Hash, permit), nil); !bytes.Equal(got, job.WordCount) {
			t.Errorf("got %.20q", got)
		}
	})
}
