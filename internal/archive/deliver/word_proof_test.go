package deliver_test

import (
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/agree/vouch"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

func (m *waitingMesh) markAll() {
	for _, seat := range m.seats {
		if seat != nil {
			seat.Marked = true
		}
	}
}

func TestOnlyAPersonReleasesMarkedFolders(t *testing.T) {
	m := newWaitingMesh(t)
	m.restart(7, 7, 7, 7)
	m.markAll()
	m.seats[3].Marked = false
	wantError(t, wantWord(t, m.Archive, 1, true), "archive vouch --epoch 7")
	if got := must(deliver.VouchFor(t.Context(), m.Archive, 7, nil)); got.Given != 3 {
		t.Errorf("%d got the word", got.Given)
	}
}

func TestOnlyTheFoundingFolderFoundsAMeshAndOnlyOnce(t *testing.T) {
	m := newWaitingMesh(t)
	time.Sleep(20 * time.Millisecond) // times of birth advance only every few milliseconds
	copied := archivetest.BackUp(t, m.Archive)
	m.restart(0, 0, 0, 0)
	m.markAll()
	_ = wantWord(t, m.Archive, 4, false)
	m.restart(0, 0, 0, 0)
	m.markAll()
	_ = wantWord(t, m.Archive, 0, true)
	_ = wantWord(t, copied, 0, true)
}

// The original would not learn of the start, and would give its word to emptied founders.
func TestACopyStartsNoMeshWhileTheOriginalMayOweTheFoundingWord(t *testing.T) {
	m := newWaitingMesh(t)
	time.Sleep(20 * time.Millisecond) // times of birth advance only every few milliseconds
	copied := archivetest.BackUp(t, m.Archive)
	var err error
	for up := range m.seats {
		m.seats[up] = &vouch.Request{Nonce: mesh.Hash{99}}
		if _, err = deliver.Submit(t.Context(), copied); m.sent {
			t.Fatalf("with %d founders up, the copy sent the catalog", up+1)
		}
	}
	wantError(t, err, "founding-word")
	m.restart(0, 0, 0, 0)
	_, err = deliver.VouchFor(t.Context(), copied, 0, nil)
	if wantError(t, err, "founding-word"); !m.seats[0].Waits {
		t.Fatal("the copy gave the word")
	}

	check(t, os.Remove(m.Path("founding-word")))
	check(t, os.Remove(copied.Path("founding-word")))
	if must(deliver.Submit(t.Context(), copied)); !m.sent {
		t.Error("the copy sends nothing after the step that it asked for")
	}
	m.restart(0, 0, 0)
	m.markAll()
	_ = wantWord(t, m.Archive, 0, true)
}

func TestACopyFromBeforeTheFirstDeliveryWorksOnceTheMeshHasAVerdict(t *testing.T) {
	m := newWaitingMesh(t)
	time.Sleep(20 * time.Millisecond) // times of birth advance only every few milliseconds
	copied := archivetest.BackUp(t, m.Archive)
	m.restart(3, 3, 3, 3)
	if must(deliver.Submit(t.Context(), copied)); !m.sent {
		t.Error("nothing was sent")
	}
	_ = wantWord(t, copied, 4, false)
}

func TestAuditorsAreShownACertificateThatOnlyTheArchiveHasSeen(t *testing.T) {
	m := newWaitingMesh(t)
	c := &m.head(3).Certificate
	check(t, deliver.NoteCertificate(m.Archive, c))
	m.restart(2, 2, 2)
	_ = wantWord(t, m.Archive, 0, true)
	var want wire.Writer
	c.Write(&want)
	for i, got := range m.shown[:3] {
		if !slices.Equal(got, want.Buf) {
			t.Errorf("seat %d was shown %x", i, got)
		}
	}
}

func TestASilentSeatCountsUntilAVerdictHasReplacedIt(t *testing.T) {
	m := newWaitingMesh(t)
	for _, name := range []string{"x", "y", "z"} {
		charter := *m.Version.Charter()
		charter.Roster = slices.Clone(charter.Roster)
		charter.Roster[3].URL, charter.Roster[3].Peer = charter.Roster[2].URL+"/", name+".example.org:7400"
		check(t, m.Begin())
		check(t, m.Sign(catalog.Draft{Charter: &charter}))
	}
	m.restart(7, 7, 7)
	wantError(t, wantWord(t, m.Archive, 0, true), "no answer from "+m.Genesis.Charter.Roster[3].Name)
}

func TestNoWordGoesAgainstAVerdictThatTheFolderHasSeen(t *testing.T) {
	for name, see := range map[string]func(*waitingMesh){
		"a command": func(m *waitingMesh) {
			m.restart(9, 9, 9, 9)
			_ = wantWord(t, m.Archive, 4, false)
		},
		"the service": func(m *waitingMesh) { check(t, deliver.NoteVerdict(m.Archive, 9)) },
	} {
		m := newWaitingMesh(t)
		see(m)
		m.restart(7, 7, 7, 7)
		_ = wantWord(t, m.Archive, 0, true)
		if _, err := deliver.VouchFor(t.Context(), m.Archive, 7, nil); err == nil || !m.seats[0].Waits {
			t.Errorf("a person's word went against the verdict that %s saw", name)
		}
	}
}

func TestAPersonsWordIsRefusedForAnAuditorsTrueCertificateOnly(t *testing.T) {
	for _, forged := range []bool{false, true} {
		m := newWaitingMesh(t)
		m.restart(2, 2, 2, 2)
		c := &m.head(6).Certificate
		if m.later[3] = []*verdict.Certificate{c}; forged {
			c.Root[0] ^= 1
		}
		if _, err := deliver.VouchFor(t.Context(), m.Archive, 2, nil); (err == nil) != forged || m.seats[0].Waits == forged {
			t.Errorf("forged: %v; got error %v", forged, err)
		}
	}
}

func TestAnUnprovedClaimBlocksNoOfflineWord(t *testing.T) {
	m := newWaitingMesh(t)
	online := must(archive.Open(m.Dir, m.Path("no key")))
	m.restart(1, 1, 1, 999)
	m.boasts[3] = true
	wantError(t, wantWord(t, m.Archive, 0, true), "archive vouch --epoch 1'")
	wantError(t, wantWord(t, online, 0, true), "--epoch 1 --no-submit")
	must(deliver.SignWords(m.Archive, 1))
	_ = wantWord(t, online, 3, false)
}

func TestACarriedWordIsHeldBackOnceALaterVerdictIsProved(t *testing.T) {
	m := newWaitingMesh(t)
	online := must(archive.Open(m.Dir, m.Path("no key")))
	m.restart(1, 1, 1)
	_ = wantWord(t, online, 0, true)
	must(deliver.SignWords(m.Archive, 1))
	m.seats[3] = &vouch.Request{Final: 3}
	_ = wantWord(t, online, 0, true)
}

func TestAnUnprovedClaimDoesNotSpendTheFoundingWord(t *testing.T) {
	m := newWaitingMesh(t)
	m.restart(0, 0, 0, 999)
	m.boasts[3] = true
	m.markAll()
	_ = wantWord(t, m.Archive, 3, false)
}

func TestALiarThatSaysThatItVouchesHidesNoWait(t *testing.T) {
	m := newWaitingMesh(t)
	m.restart(7, 7)
	m.seats[2], m.seats[3] = &vouch.Request{Final: 7, Vouches: true}, &vouch.Request{Final: 7, Vouches: true}
	check(t, os.Remove(m.KeyPath))
	if _, err := deliver.Vouch(t.Context(), must(archive.Open(m.Dir, "")), 0); !errors.Is(err, deliver.ErrMeshWaits) {
		t.Errorf("got error %v", err)
	}
}
