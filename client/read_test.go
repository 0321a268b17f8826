package client_test

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/merkle"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
)

// eventful closes an epoch in which provider 1 goes silent in slot 6, provider
// 0's copy of data is lost, provider 2's is suspect, and auditor 3 says nothing.
func (w *world) eventful() {
	claim := func(p mesh.ProviderID) []batch.Claim {
		return []batch.Claim{{Kind: batch.Lost, Provider: p, Item: content.ID(w.data), Chunk: 2, Chunks: 1}}
	}
	w.Close(publishtest.Epoch{Confirmed: claim(0), Open: claim(2), Silent: []mesh.AuditorID{3},
		Outcome: func(_ mesh.AuditorID, slot mesh.Slot, target batch.Target) mesh.Outcome {
			if target.Provider == 1 && slot >= 6 {
				return mesh.NoAnswer
			}
			return mesh.Pass
		}})
}

// checkEventful reads every kind of entry from the verdict of that epoch.
func checkEventful(t *testing.T, w *world, v *client.Verdict) {
	ctx, table := t.Context(), must(v.Table(t.Context()))
	for _, want := range table.Providers {
		if byID, byName := must(v.Provider(ctx, want.ID)), must(v.ProviderNamed(ctx, want.Name)); *byID != want || *byName != want || want.Standing.Failed() != (want.ID == 1) {
			t.Errorf("provider %d is %+v", want.ID, byID)
		}
	}
	if got := must(v.Auditor(ctx, 3)); *got != table.Auditors[3] || got.Trust >= table.Auditors[0].Trust {
		t.Errorf("the silent auditor is %+v", got)
	}
	if got := must(v.Totals(ctx)); got.Standings[client.Passing] != 3 || got.Lost != 1 || got.Suspect != 1 {
		t.Errorf("the totals are %+v", got)
	}
	item := must(v.Item(ctx, content.ID(w.data)))
	statuses := []client.CopyStatus{item.Holders[0].Status, item.Holders[1].Status, item.Holders[2].Status}
	if passing := item.Passing(); !slices.Equal(statuses, []client.CopyStatus{client.CopyLost, client.CopyProviderFailed, client.CopySuspect}) ||
		len(passing) != 1 || passing[0].Provider.ID != 2 || len(table.Findings) != 2 {
		t.Errorf("the copies are %v", statuses)
	}
	for slot, want := range map[client.Slot]client.RunResult{5: {Run: 2, Passes: 1}, 6: {Run: 2, End: client.NoAnswer}, 7: {Run: 2}} {
		if got := must(v.Observation(ctx, 2, slot, 1)); len(got.Runs) != 2 || got.Runs[0] != want {
			t.Errorf("slot %d: %+v", slot, got)
		}
	}
	for _, err := range []error{
		second(v.Provider(ctx, 4)), second(v.ProviderNamed(ctx, "../a b&c")), second(v.Auditor(ctx, 4)),
		second(v.Item(ctx, client.ItemID{1})), second(v.Observation(ctx, 3, 0, 0)), second(v.Observation(ctx, 0, 0, 4)),
	} {
		wantError(t, err, client.ErrNotFound)
	}
	if result := must(v.Verify(ctx)); !result.Match || result.Recomputed != v.Root || result.Batches != 30 || result.Observations != 3*2*(3*10+7) {
		t.Errorf("recomputing gives %+v", result)
	}
}

func second[T any](_ T, err error) error { return err }

func TestPromise3AnyEntryIsProvedAndTheRootRecomputes(t *testing.T) {
	w := newWorld(t)
	w.eventful()
	checkEventful(t, w, w.latest())
}

func TestPromise3AStaticMirrorAloneIsEnough(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	dir, source := t.TempDir(), w.open(client.Options{})
	if got := must(source.Mirror(t.Context(), dir, client.MirrorOptions{})); got.Copied != 1 {
		t.Fatalf("the first pass: %+v", got)
	}
	charter := *w.Genesis.Charter
	charter.Params.CheatEpochs++
	w.Change(t, catalog.Draft{Charter: &charter})
	w.pass(4)
	w.eventful()
	if got := must(source.Mirror(t.Context(), dir, client.MirrorOptions{Keep: time.Hour})); got.Latest != 6 || got.Copied != 2 || len(got.Missing) != 0 {
		t.Fatalf("the second pass: %+v", got)
	}
	if _, err := os.Stat(filepath.Join(dir, layout.Epoch(1))); err == nil {
		t.Error("an old verdict was kept")
	}
	for _, s := range w.auditors {
		s.stop()
	}
	files := http.StripPrefix("/under/a/path", http.FileServer(http.Dir(dir)))
	withoutRanges := http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		r.Header.Del("Range")
		files.ServeHTTP(out, r)
	})
	withAFrontPage := http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/proof") {
			_, _ = out.Write([]byte("<!doctype html>Welcome"))
		} else {
			files.ServeHTTP(out, r)
		}
	})
	for _, handler := range []http.Handler{files, withoutRanges, withAFrontPage} {
		options := client.Options{Servers: []string{newHost(t, handler).URL + "/under/a/path/"}, OnlyServers: true}
		checkEventful(t, w, must(w.open(options).Latest(t.Context())))
	}
}

func TestAMirrorFollowsAndReportsWhatNobodyHas(t *testing.T) {
	w := newWorld(t)
	w.pass(3)
	must(0, os.RemoveAll(filepath.Join(w.Root, layout.Epoch(2))))
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var passes []client.MirrorResult
	_, err := w.open(client.Options{}).Mirror(ctx, t.TempDir(), client.MirrorOptions{Follow: func(result client.MirrorResult, err error) {
		if passes = append(passes, must(result, err)); len(passes) == 1 {
			w.pass(1)
		} else {
			stop()
		}
	}})
	wantError(t, err, context.Canceled)
	if want := []client.MirrorResult{{Latest: 3, Copied: 2, Missing: []client.Epoch{2}}, {Latest: 4, Copied: 1, Missing: []client.Epoch{2}}}; !reflect.DeepEqual(passes, want) {
		t.Errorf("the passes were %+v", passes)
	}
}

func TestPromise3VerifyCatchesAQuorumThatSignsAFalseVerdict(t *testing.T) {
	w := newWorld(t)
	epoch := failing(1)
	epoch.Falsify = func(honest *verdict.Table) *verdict.Table {
		sections, rows := map[verdict.SectionName]*merkle.Map{}, must(honest.ProviderRows())
		for _, s := range honest.Sections {
			sections[s.Name] = honest.Section(s.Name)
		}
		rows[1].Standing = verdict.Passing
		sections[verdict.Providers] = verdict.ProviderSection(rows)
		return verdict.NewTable(honest.Header, sections)
	}
	w.Close(epoch)
	result, err := w.latest().Verify(t.Context())
	if wantError(t, err, client.ErrMismatch); result.Match || !slices.Equal(result.Differences, []string{"providers"}) {
		t.Errorf("got %+v", result)
	}
}

func TestVerifyChecksSignaturesThatTheRootLeavesOut(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	forger := w.editing(func(r *http.Request, honest []byte) []byte {
		if strings.HasSuffix(r.URL.Path, "/inputs") {
			parts := must(merkle.OpenPack("inputs", bytes.NewReader(honest), int64(len(honest))))
			merkle.Slice(honest, parts[len(parts)-1])[5+80+32+3] ^= 1 // in the first batch's signature
		}
		return honest
	})
	_, err := must(w.open(client.Options{OnlyServers: true}, forger).Latest(t.Context())).Verify(t.Context())
	if !strings.Contains(fmt.Sprint(err), "the signature is not the author's") {
		t.Errorf("got %v", err)
	}
	must(must(w.open(client.Options{}, forger).Latest(t.Context())).Verify(t.Context()))
}

func text(x *client.Explanation) string {
	var out strings.Builder
	x.WriteText(&out)
	return out.String()
}

func TestExplainSaysWhoSawWhatAndWhenAndItsEvidenceHoldsOffline(t *testing.T) {
	w := newWorld(t)
	w.eventful()
	w.pass(1)
	v := must(w.open(client.Options{}).At(t.Context(), 1))
	subject := client.Subject{Provider: 1, Item: new(content.ID(w.data))}
	x := must(v.Explain(t.Context(), subject))
	failedAt, schedule := x.Auditors[0].FirstFailure, w.Genesis.Schedule
	if x.Auditors[0].Slots != "......s---" || x.Auditors[3].Slots != "??????????" || !x.Exact || x.Slots[6].Silences != 6 || x.Slots[6].Auditors != 3 ||
		failedAt.Before(schedule.SlotStart(1, 6)) || !failedAt.Before(schedule.SlotStart(1, 7)) {
		t.Errorf("got %+v", x)
	}
	for _, want := range []string{"provider-1 (provider 1) FAILED in epoch 1", "3 of 4 auditors challenged it 42 times: 36 passed, 6 got no answer, 0 got bad data",
		"6 of 42 challenges failed, or 14.3%", "6 of 8 runs ended", "fails here because the provider does"} {
		if !strings.Contains(text(x), want) {
			t.Errorf("no %q in:\n%s", want, text(x))
		}
	}
	file := must(v.ProveExplanation(t.Context(), subject))
	for _, s := range w.auditors {
		s.stop()
	}
	if offline := must(client.CheckEvidence(w.Genesis, file)).Explanation; !reflect.DeepEqual(offline, x) {
		t.Errorf("offline, it is %+v", offline)
	}
	at := bytes.Index(file, []byte(`"inputs"`))
	file[(at+len(file))/2] ^= 1
	if _, err := client.CheckEvidence(w.Genesis, file); err == nil {
		t.Error("altered reports were accepted")
	}
}

func TestExplainTellsBadDataFromSilence(t *testing.T) {
	w := newWorld(t)
	w.Close(failing(1))
	x := must(must(w.open(client.Options{}).At(t.Context(), 1)).Explain(t.Context(), client.Subject{Provider: 1}))
	want := regexp.MustCompile(`(?s)FAILED in epoch.* 0 got no answer, [1-9]\d* got bad data.*The line is 10%.*auditor-\d\s+X`)
	if !want.MatchString(text(x)) {
		t.Errorf("got:\n%s", text(x))
	}
}

func TestExplainFindsAnItemsLastCheckOrSaysThereWasNone(t *testing.T) {
	w := newWorld(t)
	var asked []batch.Target
	for _, outcome := range []mesh.Outcome{mesh.Pass, mesh.NotAsked, mesh.NotAsked} {
		w.Close(publishtest.Epoch{Outcome: func(_ mesh.AuditorID, _ mesh.Slot, target batch.Target) mesh.Outcome {
			if target.Provider != 0 || target.Item != content.ID(w.small) {
				return mesh.Pass
			}
			if outcome == mesh.Pass {
				asked = append(asked, target)
			}
			return outcome
		}})
	}
	explain := func(p client.ProviderID, item client.ItemID, epochs int) *client.Explanation {
		return must(w.latest().Explain(t.Context(), client.Subject{Provider: p, Item: &item, SearchEpochs: epochs}))
	}
	found := explain(0, content.ID(w.small), 8)
	if checks := found.Copy.Checks; len(checks) != len(asked) || checks[0].Epoch != 1 || !slices.Contains(asked, checks[0].Target) {
		t.Errorf("%d challenges asked for it, and the search found %+v", len(asked), checks)
	}
	for want, x := range map[string]*client.Explanation{
		"It was last checked at": found, "No ordinary challenge asked for this copy in epochs 2 to 3": explain(0, content.ID(w.small), 2),
		"is not placed on this provider": explain(1, content.ID(w.small), 8), "is not in the catalog": explain(0, client.ItemID{1}, 8),
	} {
		if !strings.Contains(text(x), want) {
			t.Errorf("no %q in:\n%s", want, text(x))
		}
	}
	wantError(t, second(w.latest().Explain(t.Context(), client.Subject{Provider: 9})), client.ErrNotFound)
}

func TestExplainFetchesALargeCatalogOnlyWhenAsked(t *testing.T) {
	client.CallEveryCatalogLarge(t)
	w := newWorld(t)
	w.pass(1)
	v, item := w.latest(), content.ID(w.small)
	for i, fetch := range []bool{false, true, false} { // by the last, it is on disk
		x := must(v.Explain(t.Context(), client.Subject{Item: &item, SearchEpochs: 1, FetchCatalog: fetch}))
		if skipped := i == 0; (len(x.Copy.Checks) == 0) != skipped || strings.Contains(text(x), "--fetch-catalog") != skipped {
			t.Errorf("explanation %d:\n%s", i, text(x))
		}
	}
}

func TestAMirrorsPiecesAreKeptUntilOneProvesFalse(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	live, damaged := w.Handler(), ""
	mirror := newHost(t, http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		switch {
		case strings.HasSuffix(r.URL.Path, "/proof"):
			http.NotFound(out, r)
		case damaged != "" && strings.Contains(r.URL.Path, damaged):
			_, _ = out.Write([]byte("not this file"))
		default:
			live.ServeHTTP(out, r)
		}
	}))
	v := must(w.open(client.Options{OnlyServers: true}, mirror).Latest(t.Context()))
	must(v.Provider(t.Context(), 0))
	mirror.requests.Store(0)
	if must(v.Provider(t.Context(), 3)); mirror.requests.Load() != 0 {
		t.Errorf("a second row of a small table took %d requests", mirror.requests.Load())
	}
	damaged = layout.Trees
	if _, err := v.Item(t.Context(), content.ID(w.small)); err == nil {
		t.Error("a damaged catalog gave an answer")
	}
	damaged = ""
	must(v.Item(t.Context(), content.ID(w.small)))
}
