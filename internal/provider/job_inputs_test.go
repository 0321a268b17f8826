package provider

import (
	"io"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/jobkeep"
	"github.com/auditmesh/auditmesh/internal/provider/selfcheck"
)

func (d *daemon) countWords(item selfcheck.Listed) error {
	j := job.NewProgram(client.Public().Sign, job.WordCount, d.Genesis.Charter.Params).On(1, 0, item.ID, item.Size)
	caller := job.Caller{HTTP: fetcher.HTTPClient(), Mesh: d.Genesis.ID(), Secret: client}
	_, _, err := caller.Submit(d.t.Context(), d.source.URL, own.Public().Sign, j, job.WordCount, io.Discard)
	return err
}

func TestADaemonServesTheInputOfAJobThatItTookOrRefusesTheJob(t *testing.T) {
	notes, input, other := t.TempDir(), randomBytes(1, 100_000), randomBytes(2, 100_000)
	limited := func(c *Config) { c.MonthlyDownloads, c.Notes = 1, notes }
	d := start(t, limited)
	item, _ := d.add(input), d.add(other)
	check(t, d.countWords(item))
	d.serves(other) // which uses up the month
	wantError(t, d.countWords(item), "used up")
	d.saveNotes()
	for _, d := range []*daemon{d, start(t, func(c *Config) { limited(c); c.Store = d.folder })} {
		if owed, rest := d.serves(input), d.serves(other); owed != mesh.Pass || rest != mesh.NoAnswer {
			t.Errorf("the job's input gives %v, and another item %v", owed, rest)
		}
	}
	if d.jobInputs.has(item.ID, time.Now().Add((jobkeep.RerunEpochs+1)*time.Hour)) {
		t.Error("the input is exempt for good")
	}

	slow := start(t, func(c *Config) { c.DownloadRate = 100 })
	wantError(t, slow.countWords(slow.add(input)), "rate for downloads")
	check(t, slow.countWords(slow.add(input[:1000])))
}
