package service

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/packer"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestTheServicePacksAnImportAndRetiresItsStripeWithoutAWarning(t *testing.T) {
	t.Parallel()
	r, ctx := newRig(t), t.Context()
	r.health = archivetest.NewHealth(0, 0, 0, 0)
	code := settings.Coding{Stated: true, Code: stripe.Code{K: 2, N: 4}}
	must(must(packer.New(r.Archive, r.How)).Place(ctx, 3, packer.Request{Coding: &code}))
	id := r.Write("new", []byte("imported, and not placed"))
	r.Reimport()
	must(deliver.Submit(ctx, r.Archive))
	must(0, r.Close())

	must(0, r.service.count(r.Archive, r.health.Judge(health.Policy{Copies: 3}), false))
	must(0, r.service.runRound(ctx, place.Round{Items: []mesh.ItemID{id}}, func() {}))
	must(0, r.service.doChore(ctx, r.service.packing()))
	known := must(r.keepers[0].Latest())
	if it := must(archive.ListedIn(known, id)); len(it.Holders) > 0 || !health.CodingOf(known).IsCoded(it) {
		t.Fatalf("the auditors know of the holders %v, and no stripe", it.Holders)
	}

	must(names.Drop(ctx, r.Archive, id.String()))
	must(deliver.Submit(ctx, r.Archive))
	must(0, r.Close())
	var log bytes.Buffer
	var l lookout
	r.service.Log = slog.New(slog.NewTextHandler(&log, nil))
	must(0, r.service.lookOut(ctx, &l, r.Archive))
	must(0, r.service.doChore(ctx, r.service.repacking()))
	must(0, r.Reload())
	must(0, r.service.lookOut(ctx, &l, r.Archive))
	if health.CodingOf(must(r.keepers[0].Latest())) != nil || strings.Contains(log.String(), "archive undo") {
		t.Errorf("the stripe is still listed, or the service warns of its own change: %s", &log)
	}
}

func TestTheServiceLeavesAnotherFoldersFilesToIt(t *testing.T) {
	t.Parallel()
	r, ctx := newRig(t), t.Context()
	r.health = archivetest.NewHealth(0, 0, 0, 0)
	code := settings.Coding{Stated: true, Code: stripe.Code{K: 2, N: 4}}
	must(must(packer.New(r.Archive, r.How)).Place(ctx, 3, packer.Request{Coding: &code}))
	id := r.Write("new", []byte("imported on another machine"))
	r.Reimport()
	must(deliver.Submit(ctx, r.Archive))
	must(0, errors.Join(r.Close(), os.RemoveAll(r.Data), os.Remove(r.Path("imports-seen.json")), os.RemoveAll(r.Path("unconfirmed"))))

	must(0, r.service.count(r.Archive, r.health.Judge(health.Policy{Copies: 3}), false))
	if err := errors.Join(r.service.runRound(ctx, place.Round{Items: []mesh.ItemID{id}}, func() {}), r.service.doChore(ctx, r.service.packing())); err != nil {
		t.Error(err)
	}
}
