package provider

import (
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/job"
)

func TestARestartLetsNoJobRequestBeReplayed(t *testing.T) {
	notes := t.TempDir()
	d := start(t, func(c *Config) { c.Notes = notes })
	restart := func() { d = start(t, func(c *Config) { c.Notes, c.Store = notes, d.folder }) }
	item := d.add(randomBytes(1, 1000))
	fresh := func() job.Job {
		return job.NewProgram(client.Public().Sign, job.WordCount, d.Genesis.Charter.Params).On(1, 0, item.ID, item.Size)
	}
	submit := func(j job.Job) error {
		caller := job.Caller{HTTP: fetcher.HTTPClient(), Mesh: d.Genesis.ID(), Secret: client}
		_, _, err := caller.Submit(t.Context(), d.source.URL, own.Public().Sign, j, job.WordCount, io.Discard)
		return err
	}
	first, second := fresh(), fresh()
	check(t, submit(first))
	restart()
	wantError(t, submit(first), "taken before")

	files, _ := filepath.Glob(filepath.Join(notes, requestsFolder, "*"))
	check(t, os.Truncate(files[0], int64(requestBytes)+7)) // as a write that was cut short leaves it
	check(t, submit(second))
	restart()
	wantError(t, submit(first), "taken before")
	wantError(t, submit(second), "taken before")

	d.turns.sweep(time.Now().Add(24 * time.Hour).Unix())
	if left, _ := os.ReadDir(filepath.Join(notes, requestsFolder)); len(left) > 0 {
		t.Errorf("%d files outlast their requests", len(left))
	}
}
