package provider

import (
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/inspect"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/inspection"
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
)

func (d *daemon) inspecting(data []byte) (*inspect.Tester, inspect.Copy) {
	c := inspect.Copy{At: d.source, Item: content.ID(data), Size: uint64(len(data))}
	c.At.Key = own.Public().Sign
	return &inspect.Tester{Mesh: d.Genesis.ID(), Secret: d.Archive, Fetcher: fetcher, Answer: 10 * time.Minute}, c
}

func TestAFolderAndABucketPassEveryInspection(t *testing.T) {
	data := randomBytes(1, 9<<20+5)
	_, bucket := startBucket(t, data)
	folder := start(t, nil)
	folder.add(data)
	for _, d := range []*daemon{folder, bucket} {
		tester, c := d.inspecting(data)
		sampled := tester.Pause(t.Context(), inspect.Pause{Subjects: []inspect.Subject{{Copy: c}}})
		for _, r := range append(sampled, tester.Hash(t.Context(), c), tester.Download(t.Context(), c, 0)) {
			if r.Outcome != inspection.Passed {
				t.Errorf("%v: got %+v", d.config.Store, r)
			}
		}
	}
}

func TestAKeyedHashMakesTheDaemonNoticeDamage(t *testing.T) {
	d, data := start(t, nil), randomBytes(1, 3<<20)
	item := d.add(data)
	d.overwrite(folderstore.CopyPath("", item.ID), 2<<20)
	tester, c := d.inspecting(data)
	if r := tester.Hash(t.Context(), c); r.Outcome != inspection.Holes && r.Outcome != inspection.Missing {
		t.Errorf("got %+v", r)
	}
	if err := d.CheckCopy(t.Context(), item.ID, item.Size); err == nil {
		t.Error("the daemon still takes the copy for sound")
	}
}
