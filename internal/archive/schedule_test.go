package archive_test

import (
	"errors"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/files"
	"github.com/auditmesh/auditmesh/internal/archive/founding"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// The catalog lets a change be due before the one ahead of it, so only the
// archive keeps a later change from carrying scheduled parameters forward. Any
// change may be the newest that auditors hold, so each is checked by itself.
func TestNoChangeBringsScheduledParametersForward(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 1)
	g := must(founding.Found(f.Archive, founding.Founding{Name: "m"}))
	r, epoch, nextAuditor := rand.New(rand.NewPCG(1, 1)), g.Schedule.First, mesh.AuditorID(4)
	f.Now = func() time.Time { return g.Schedule.Start(epoch) }
	// A scheduled value of copy_epochs is the epoch that it is for, plus offset.
	const offset = 100
	for step := range 80 {
		var err error
		switch epoch += mesh.Epoch(r.IntN(2)); r.IntN(5) {
		case 0:
			from := f.Earliest() + mesh.Epoch(r.IntN(6))
			err = f.SetParams(map[string]uint64{"copy_epochs": offset + uint64(from)}, from)
		case 1:
			err = f.SetParams(map[string]uint64{"rerun_percent": uint64(10 + r.IntN(20))}, 0)
		case 2:
			err = f.Add(archivetest.AuditorRecord(nextAuditor))
			nextAuditor++
		default:
			id := f.Write(strconv.Itoa(step), []byte{byte(step)})
			must(files.ImportFolder(t.Context(), f.Archive, f.Data))
			_, err = f.Assign("p0", []mesh.ItemID{id})
		}
		if !errors.Is(err, archive.ErrNoChange) {
			check(t, err)
		}
	}
	scheduled := 0
	for seq := g.Catalog.Seq; seq <= f.Store.Head().Seq; seq++ {
		charter, _, err := f.Store.Charter(seq)
		check(t, err)
		if value := charter.Params.CopyEpochs; value > offset {
			if scheduled++; must(f.Store.Header(seq)).NotBefore < mesh.Epoch(value-offset) {
				t.Errorf("change %d is due in epoch %d, with parameters meant for %d", seq, must(f.Store.Header(seq)).NotBefore, value-offset)
			}
		}
	}
	if scheduled < 20 {
		t.Errorf("only %d changes had scheduled parameters", scheduled)
	}
}

func TestParametersCanBeScheduledForTheFirstAndLastEpochAllowed(t *testing.T) {
	t.Parallel()
	for _, from := range []mesh.Epoch{3, 100_003} {
		f := archivetest.NewFixture(t, 0)
		must(founding.Found(f.Archive, founding.Founding{Name: "m"}))
		if check(t, f.SetParams(map[string]uint64{"cheat_epochs": 2}, from)); f.Version.NotBefore() != from {
			t.Errorf("scheduled for epoch %d, and due in %d", from, f.Version.NotBefore())
		}
	}
}

func TestScheduledParametersSurviveAFailureBetweenTheTwoChanges(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 1)
	must(founding.Found(f.Archive, founding.Founding{Name: "m"}))
	check(t, f.SetParams(map[string]uint64{"copy_epochs": 7}, 50))
	want := *must(f.Outlook()).Scheduled
	// The import's change undoes them, and the one that schedules them again cannot be stored.
	unblock := f.Obstruct(f.Store.Head().Seq + 2)
	f.Write("a", []byte("a"))
	_, err := files.ImportFolder(t.Context(), f.Archive, f.Data)
	wantError(t, err, "scheduling parameters")
	unblock()

	f.Archive = must(archive.Open(f.Dir, ""))
	must(files.ImportFolder(t.Context(), f.Archive, f.Data))
	if got := must(f.Outlook()).Scheduled; got == nil || *got != want {
		t.Fatalf("scheduled: %+v, want %+v", got, want)
	}
	// Calling them off is still final.
	check(t, f.SetParams(map[string]uint64{"copy_epochs": must(f.Outlook()).Charter.Params.CopyEpochs}, 50))
	if must(files.ImportFolder(t.Context(), f.Archive, f.Data)); must(f.Outlook()).Scheduled != nil {
		t.Error("they came back after being called off")
	}
}

func TestTheSoonestEpochFollowsTheFirstCutoffThatHasNotPassed(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFounded(t)
	s := f.Genesis.Schedule
	for now, want := range map[time.Time]mesh.Epoch{
		s.Start(1).Add(-time.Hour): 3, s.Start(1): 3, s.Start(4).Add(s.Grace()): 6, s.Start(5): 6, s.Cutoff(4).Add(-time.Millisecond): 6, s.Cutoff(4): 7,
	} {
		f.Now = func() time.Time { return now }
		if got := f.Soonest(); got != want {
			t.Errorf("%v after the first epoch began it is %d, want %d", now.Sub(s.Start(1)), got, want)
		}
	}
}

func TestBatchesGainRoomAsProvidersJoin(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 1)
	must(founding.Found(f.Archive, founding.Founding{Name: "m", Params: map[string]uint64{"batch_providers": 1000}}))
	check(t, f.SetParams(map[string]uint64{"copy_epochs": 7}, f.Earliest()+50))
	all := catalogtest.Providers(1300)
	for _, step := range []struct{ providers, room uint64 }{{1000, 1000}, {1001, 1251}, {1251, 1251}, {1300, 1625}} {
		check(t, f.Commit(catalog.Draft{Providers: all[len(f.Version.Providers()):step.providers]}))
		o := must(f.Outlook())
		if now, later := o.Charter.Params, o.Scheduled.Params; now.BatchProviders != step.room || later.BatchProviders != step.room || now.CopyEpochs == 7 || later.CopyEpochs != 7 {
			t.Fatalf("with %d providers the parameters are %+v, and then %+v", step.providers, now, later)
		}
	}
}
