package deliver_test

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"sync"
	"testing"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/agree/vouch"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
)

// waitingMesh is four auditors that show a status and take the word, and their archive.
type waitingMesh struct {
	*archive.Archive
	mu     sync.Mutex
	seats  [4]*vouch.Request // nil while down
	starts byte
	sent   bool      // a change was posted to a seat
	boasts [4]bool   // the seat has no head for the verdict that it claims
	shown  [4][]byte // the certificate that was posted to the seat
	later  [4][]*verdict.Certificate

	revoked bool            // the main key is
	adopted mesh.CatalogRef // by the verdicts, unless it is zero
}

func newWaitingMesh(t *testing.T) *waitingMesh {
	m := new(waitingMesh)
	records := archivetest.AuditorRecords(4)
	for i := range records {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { m.serve(i, w, r) }))
		t.Cleanup(server.Close)
		records[i].URL = server.URL
	}
	m.Archive = must(archive.Init(t.TempDir(), "", records...))
	t.Cleanup(func() { m.Close() })
	archivetest.FoundMesh(t, m.Archive)
	return m
}

func (m *waitingMesh) serve(i int, w http.ResponseWriter, r *http.Request) {
	m.mu.Lock()
	defer m.mu.Unlock()
	var word vouch.Word
	switch seat := m.seats[i]; {
	case seat == nil:
		w.WriteHeader(http.StatusBadGateway)
	case r.URL.Path == "/"+deliver.StatusPath:
		_ = json.NewEncoder(w).Encode(struct {
			vouch.Request
			Genesis mesh.Hash `json:"genesis"`
		}{*seat, m.Genesis.ID()})
	case r.URL.Path == "/"+layout.Genesis:
		_, _ = w.Write(m.Genesis.Encode())
	case r.URL.Path == "/"+remote.CertificatePath:
		m.shown[i] = must(io.ReadAll(r.Body))
	case r.URL.Path == "/"+layout.Changes:
		m.sent = true
		w.WriteHeader(http.StatusBadGateway)
	case r.URL.Path == "/"+layout.Latest && seat.Final > 0 && !m.boasts[i]:
		remote.AddLater(w.Header(), m.later[i])
		_, _ = w.Write(m.head(seat.Final).Encode())
	case r.URL.Path == "/"+vouch.Path && json.NewDecoder(r.Body).Decode(&word) == nil && !m.isSigned(word):
		w.WriteHeader(http.StatusForbidden)
	case r.URL.Path == "/"+vouch.Path && word.Nonce == seat.Nonce && word.Final == seat.Final && word.Marked == seat.Marked:
		*seat = vouch.Request{Final: seat.Final, Vouches: true}
	default:
		w.WriteHeader(http.StatusNotFound)
	}
}

// isSigned reports whether the root has signed a word, or the main key one that is for no marked folder.
func (m *waitingMesh) isSigned(word vouch.Word) bool {
	charter, id := m.Genesis.Charter, m.Genesis.ID()
	return word.SignedBy(charter.Root(), id) || !word.Marked && !m.revoked && word.SignedBy(charter.Archive, id)
}

// head returns one that the founders have certified.
func (m *waitingMesh) head(e mesh.Epoch) *verdict.Head {
	header := verdict.Origin(m.Genesis).Header
	header.Epoch, header.Prev = e, header.Root()
	if m.adopted.Seq > 0 {
		header.After.Catalog = m.adopted
	}
	return publishtest.Certify(header, m.Genesis.Charter.Roster, 3)
}

// restart has the first auditors wait with these verdicts, and the rest down.
func (m *waitingMesh) restart(finals ...mesh.Epoch) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.seats = [4]*vouch.Request{}
	for i, final := range finals {
		m.starts++
		m.seats[i] = &vouch.Request{Final: final, Nonce: mesh.Hash{m.starts}, Waits: true}
	}
}

func wantWord(t *testing.T, a *archive.Archive, given int, waits bool) error {
	t.Helper()
	got, err := deliver.Vouch(t.Context(), a, 0)
	if got == nil || got.Given != given || errors.Is(err, deliver.ErrMeshWaits) != waits || !waits && err != nil {
		t.Fatalf("got %+v and error %v; want %d given, and waiting %v", got, err, given, waits)
	}
	return err
}

func TestTheFoundingWordNeedsAQuorumAndIsGivenOnce(t *testing.T) {
	m := newWaitingMesh(t)
	m.restart(0, 0)
	_ = wantWord(t, m.Archive, 0, true)
	m.restart(0, 0, 0)
	_ = wantWord(t, m.Archive, 3, false)
	m.restart(0, 0, 0)
	wantError(t, wantWord(t, archivetest.BackUp(t, m.Archive), 0, true), "archive vouch --epoch 0")
}

func TestAMeshThatHasStartedByItselfIsOwedNoFoundingWord(t *testing.T) {
	for _, running := range []vouch.Request{{Vouches: true}, {Final: 3, Vouches: true}} {
		m := newWaitingMesh(t)
		m.seats = [4]*vouch.Request{&running, &running, &running}
		check(t, os.Remove(m.KeyPath))
		_ = wantWord(t, must(archive.Open(m.Dir, "")), 0, false)
		m.restart(0, 0, 0)
		_ = wantWord(t, m.Archive, 0, true)
	}
}

func TestTheWordIsGivenUnattendedOnlyIfEverySeatAnswersAndNoneKnowsMore(t *testing.T) {
	m := newWaitingMesh(t)
	m.restart(7, 7, 7)
	wantError(t, wantWord(t, m.Archive, 0, true), "archive vouch --epoch 7")
	m.restart(7, 7, 7, 9)
	wantError(t, wantWord(t, m.Archive, 1, true), "yet to fetch verdict 9")
	m.restart(9, 9, 9, 9)
	m.seats[3] = &vouch.Request{Final: 9, Shown: 10}
	_ = wantWord(t, m.Archive, 0, true)
	m.restart(9, 9, 9, 9)
	_ = wantWord(t, m.Archive, 4, false)
	m.restart(9, 9, 9, 9)
	_, err := deliver.Vouch(t.Context(), m.Archive, 10)
	wantError(t, err, "yet to fetch verdict 10")
	wantError(t, wantWord(t, m.Archive, 0, true), "yet to fetch verdict 10")
}

func TestAPersonsWordMustNameTheLatestVerdictThatIsProved(t *testing.T) {
	m := newWaitingMesh(t)
	m.restart(0, 0, 5)
	m.boasts[2] = true // a claim is no proof
	_, err := deliver.VouchFor(t.Context(), m.Archive, 5, nil)
	wantError(t, err, "no server proves verdict 5")
	if got := must(deliver.VouchFor(t.Context(), m.Archive, 0, nil)); got.Given != 2 {
		t.Errorf("%d got the word", got.Given)
	}
}

func TestTheWordCanBeSignedWhereTheKeyIsKeptOffline(t *testing.T) {
	m := newWaitingMesh(t)
	online := must(archive.Open(m.Dir, m.Path("no key")))
	m.restart(0, 0, 0)
	wantError(t, wantWord(t, online, 0, true), "--epoch 0 --no-submit")
	_, err := deliver.SignWords(m.Archive, 1)
	wantError(t, err, "latest verdict is 0")
	must(deliver.SignWords(m.Archive, 0))
	_ = wantWord(t, online, 3, false)
	m.restart(0, 0, 0)
	_ = wantWord(t, m.Archive, 0, true)
}

func TestAnyWordSpendsTheFoundingWord(t *testing.T) {
	for name, give := range map[string]func(*waitingMesh){
		"a person's": func(m *waitingMesh) { must(deliver.VouchFor(t.Context(), m.Archive, 0, nil)) },
		"one that is carried, while another auditor still waits": func(m *waitingMesh) {
			online, offline := must(archive.Open(m.Dir, m.Path("no key"))), archivetest.BackUp(t, m.Archive)
			_ = wantWord(t, online, 0, true)
			check(t, os.Link(m.Path("word-requests.json"), offline.Path("word-requests.json")))
			must(deliver.SignWords(offline, 0))
			if deliver.OwesFoundingWord(offline) {
				t.Error("the folder that signed still owes the founding word")
			}
			check(t, os.Link(offline.Path("words.json"), m.Path("words.json")))
			m.seats[3] = &vouch.Request{Nonce: mesh.Hash{99}, Waits: true}
			_ = wantWord(t, online, 3, false)
		},
	} {
		m := newWaitingMesh(t)
		m.restart(0, 0, 0)
		give(m)
		m.restart(0, 0, 0)
		if got, _ := deliver.Vouch(t.Context(), m.Archive, 0); got.Given > 0 {
			t.Errorf("after %s, the founding word was given again", name)
		}
	}
}

// Auditors that started in time pass the catalog on, and need no word.
func TestADeliveryThatMayStartTheMeshSpendsTheFoundingWord(t *testing.T) {
	for _, c := range []struct {
		up         int
		late, sent bool
	}{{1, false, false}, {1, true, false}, {3, false, true}, {3, true, true}} {
		m := newWaitingMesh(t)
		for i := range c.up {
			m.seats[i] = &vouch.Request{Nonce: mesh.Hash{99}, Waits: c.late}
		}
		if must(deliver.Submit(t.Context(), m.Archive)); m.sent != c.sent {
			t.Errorf("%+v: a change was sent: %v", c, m.sent)
		}
		m.restart(0, 0, 0)
		if got, _ := deliver.Vouch(t.Context(), m.Archive, 0); (got.Given > 0) != (c.late || !c.sent) {
			t.Errorf("%+v: %d got the founding word", c, got.Given)
		}
	}
}

func TestAPersonsWordIsRefusedIfANamedMirrorShowsNoVerdict(t *testing.T) {
	for _, status := range []int{http.StatusBadGateway, http.StatusNotFound} {
		mirror := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(status) }))
		defer mirror.Close()
		m := newWaitingMesh(t)
		m.restart(0, 0, 0)
		_, err := deliver.VouchFor(t.Context(), m.Archive, 0, []string{mirror.URL})
		wantError(t, err, mirror.URL)
		if !m.seats[0].Waits {
			t.Error("the word was given")
		}
	}
}

func TestTheRootGivesTheWordIfTheWorkingKeyIsRevoked(t *testing.T) {
	t.Parallel()
	for _, newPhrase := range []bool{false, true} {
		m := newWaitingMesh(t)
		if m.revoked = true; newPhrase { // no auditor knows the new root
			must(0, m.ReplaceRoot(keys.NewPhrase()))
		}
		m.restart(5, 5, 5, 5)
		_ = wantWord(t, m.Archive, 4, false)
	}
}

func TestAFolderThatLacksAnAdoptedChangeGivesNoWord(t *testing.T) {
	t.Parallel()
	m := newWaitingMesh(t)
	m.adopted = mesh.CatalogRef{Seq: m.Store.Head().Seq + 1, Root: mesh.Hash{1}}
	m.restart(5, 5, 5, 5)
	if got, err := deliver.Vouch(t.Context(), m.Archive, 0); !errors.Is(err, deliver.ErrStale) {
		t.Errorf("got %+v and error %v", got, err)
	}
}
