package page

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/format/inspection"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/provider"
	"github.com/auditmesh/auditmesh/internal/provider/inspected"
)

const markup = `"><img src=x onerror=alert(1)>`

// fake earns a tenth of each epoch. That of the epochs after settled is held or withheld, and those before kept are gone.
type fake struct {
	latest, settled, kept client.Epoch
	trouble               error
	delay                 time.Duration
	statements            atomic.Int32
	unserved              provider.Unserved
	named                 provider.UnservedIDs
	lost                  []client.ItemID
	lostLists             atomic.Int32
	convicted             bool
	space                 provider.Space
	standing              *Standing
	unreached             error
	inspections           []inspected.Test
	warning               *inspection.Warning
}

func (f *fake) Overview(context.Context) provider.Overview {
	return provider.Overview{NotReady: f.trouble, Unserved: f.unserved, UnservedIDs: f.named, Inspections: f.inspections, Warning: f.warning}
}

func (f *fake) Space(context.Context) (provider.Space, error) { return f.space, f.trouble }

func (f *fake) Suspension(context.Context) (client.Reason, error) { return client.Down, f.trouble }

func (f *fake) Lost(context.Context) ([]client.ItemID, error) {
	f.lostLists.Add(1)
	return f.lost, nil
}

func (f *fake) Reach(context.Context) error {
	time.Sleep(f.delay)
	return cmp.Or(f.unreached, f.trouble)
}

func (f *fake) Standing(context.Context) (Standing, error) {
	if f.standing != nil {
		return *f.standing, nil
	}
	return Standing{Epoch: f.latest, Row: client.Provider{Name: markup, URL: markup, Payee: markup, Standing: verdict.FailedRate}}, nil
}

func (f *fake) Earnings(_ context.Context, _ client.ProviderID, from, to client.Epoch) (*client.Earnings, error) {
	if from < f.kept {
		return nil, &remote.Unserved{Causes: []error{fs.ErrNotExist}}
	}
	f.statements.Add(1)
	e := &client.Earnings{Paid: map[string]uint64{}}
	for epoch := from; epoch <= to; epoch++ {
		if epoch > f.settled && f.convicted {
			e.Withheld += client.Whole / 10
		} else if epoch > f.settled {
			e.Held += client.Whole / 10
		} else {
			e.Paid[[]string{"ann", "bob"}[epoch%2]] += client.Whole / 10
		}
	}
	return e, nil
}

func open(t *testing.T, f *fake) func(address string, wanted ...string) string {
	handler := New(t.Context(), Config{Daemon: f, Genesis: meshtest.New(4).Genesis, Port: 7512, Joined: true, Flags: Flags{"--dir /d", "--genesis /g", "--only"}})
	return func(address string, wanted ...string) string {
		t.Helper()
		answer := httptest.NewRecorder()
		handler.ServeHTTP(answer, httptest.NewRequest(http.MethodGet, address, nil))
		for _, text := range wanted {
			if !strings.Contains(answer.Body.String(), text) {
				t.Errorf("%s lacks %q:\n%s", address, text, answer.Body)
			}
		}
		return answer.Body.String()
	}
}

func TestOnlyLoopbackNamesGetThePage(t *testing.T) {
	visit := open(t, &fake{latest: 1})
	for host, local := range map[string]bool{
		"localhost": true, "127.0.0.1": true, "[::1]": true,
		"rebound.example": false, "localhost.example": false, "127.0.0.1.example": false, "0.0.0.0": false, "192.0.2.1": false,
	} {
		shown := strings.Contains(visit("http://"+host+":7950/"), "Earnings")
		if err := CheckAddress(host + ":7950"); shown != local || (err == nil) != local {
			t.Errorf("%s: shown is %v, and listening there gives %v", host, shown, err)
		}
	}
	if CheckAddress(":7950") == nil {
		t.Error("the page may listen on every address")
	}
}

func TestNamesAndErrorsStayText(t *testing.T) {
	visit := open(t, &fake{latest: 1, trouble: errors.New(markup)})
	if html := visit("http://localhost/?budget="+url.QueryEscape(markup), "&lt;img", "Failed", "Not ready", "Cannot be reached"); strings.Contains(html, "<img") {
		t.Error(html)
	}
}

func TestHeldPayIsCountedAgainUntilItIsSettled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &fake{latest: 124, settled: 114, kept: 10}
		visit := open(t, f)
		visit("http://localhost/?budget=1000.00", "epochs 25 to 124", "90.00 paid, and 10.00 held", "Suspended")
		time.Sleep(time.Minute)
		if visit("http://localhost/"); f.statements.Swap(0) != 5 {
			t.Error("each period should be fetched once under one verdict")
		}
		time.Sleep(time.Hour)
		f.latest, f.settled = 125, 125
		visit("http://localhost/?budget=1000.00", "100.00 paid, and 0.00 held")
		if got := f.statements.Load(); got != 2 {
			t.Errorf("%d periods were fetched again, and two had held pay", got)
		}
	})
}

func TestASlowFigureHoldsUpNoOtherAndAnOldOneIsNotShown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		visit := open(t, &fake{latest: 1, delay: 20 * time.Second})
		for range 2 {
			visit("http://localhost/", "Checking…", "Failed", `content="3"`)
			time.Sleep(20 * time.Second)
			visit("http://localhost/", "Can be reached")
			time.Sleep(time.Hour)
		}
	})
}

func TestEachTroubleHasItsCauseAndTheNextStep(t *testing.T) {
	const gib = 1 << 30
	roomy := provider.Space{Free: 9 * gib, MinFree: gib}
	as := func(stage Stage, row client.Provider) *Standing { return &Standing{Epoch: 5, Stage: stage, Row: row} }
	passing, retired := client.Provider{Standing: client.Passing}, client.Provider{Standing: client.Retired}
	silent := client.Provider{Standing: verdict.FailedRate, Challenges: 9, Silences: 9}
	for name, c := range map[string]struct {
		daemon *fake
		says   []string
	}{
		"all is well":           {&fake{space: roomy}, nil},
		"a full disk":           {&fake{space: provider.Space{Free: gib, MinFree: gib}}, []string{"too full to take copies", "lower --min-free"}},
		"no room for the last":  {&fake{space: provider.Space{Free: 2 * gib, MinFree: gib, Refused: 3 * gib}}, []string{"too full to take copies"}},
		"room for it again":     {&fake{space: provider.Space{Free: 5 * gib, MinFree: gib, Refused: 3 * gib}}, nil},
		"a used offer":          {&fake{space: provider.Space{Free: 9 * gib, Used: gib, Capacity: gib}}, []string{"offer is used up", "set --capacity"}},
		"a lost port":           {&fake{space: roomy, unreached: errors.New("refused")}, []string{"Cannot be reached", "refused", "TCP port 7512"}},
		"a lost port, untested": {&fake{space: roomy, unreached: ErrUntested, standing: as(InService, silent)}, []string{"Cannot be reached", "in epoch 5", "TCP port 7512"}},
		"absent copies":         {&fake{space: roomy, unserved: provider.Unserved{Absent: 3}}, []string{"3 copies are absent", "Mount the disk"}},
		"a damaged copy":        {&fake{space: roomy, unserved: provider.Unserved{Damaged: 1}}, []string{"1 copy is damaged", "from a backup"}},
		"lost copies":           {&fake{space: roomy, standing: as(InService, client.Provider{Lost: 3})}, []string{"3 copies are marked lost"}},
		"copies are moving":     {&fake{standing: as(Leaving, passing)}, []string{"Leaving", "Keep the daemon running"}},
		"just retired":          {&fake{standing: as(Leaving, retired)}, []string{"Leaving", "Keep the daemon running"}},
		"no longer challenged":  {&fake{standing: as(MayStop, retired), unreached: errors.New("refused")}, []string{"may switch the daemon off", "Keep its folder"}},
	} {
		c.daemon.latest = 1
		html := open(t, c.daemon)("http://localhost/", c.says...)
		if got := strings.Count(html, "What to do:"); got != min(len(c.says), 1) {
			t.Errorf("%s: the page has %d troubles", name, got)
		}
		if name == "just retired" && strings.Contains(html, ">retired<") {
			t.Error("the standing of a daemon that must keep running is given as retired")
		}
	}
}

func TestAnAddressThatHasDiedIsNotShownAsReached(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &fake{latest: 1}
		visit := open(t, f)
		visit("http://localhost/", "Can be reached")
		f.delay, f.unreached = 5*time.Second, errors.New("no answer")
		time.Sleep(11 * time.Second)
		if strings.Contains(visit("http://localhost/"), "Can be reached") {
			t.Error("it can be reached while it is being tested")
		}
		time.Sleep(4 * time.Second)
		visit("http://localhost/", "Cannot be reached")
	})
}
