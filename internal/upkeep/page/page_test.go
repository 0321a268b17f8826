package page

import (
	"context"
	"errors"
	"html/template"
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
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/provider"
)

const markup = `"><img src=x onerror=alert(1)>`

// fake earns a tenth of each epoch. That of the epochs after settled is held, and those before kept are gone.
type fake struct {
	latest, settled, kept client.Epoch
	trouble               error
	delay                 time.Duration
	statements            atomic.Int32
}

func (f *fake) Overview(context.Context) provider.Overview {
	return provider.Overview{NotReady: f.trouble}
}

func (f *fake) Space(context.Context) (provider.Space, error) { return provider.Space{}, f.trouble }

func (f *fake) Suspension(context.Context) (client.Reason, error) { return client.Down, f.trouble }

func (f *fake) Reach(context.Context) error { time.Sleep(f.delay); return f.trouble }

func (f *fake) Standing(context.Context) (Standing, error) {
	return Standing{Epoch: f.latest, Row: client.Provider{Name: markup, URL: markup, Payee: markup, Standing: verdict.FailedRate}}, nil
}

func (f *fake) Earnings(_ context.Context, _ client.ProviderID, from, to client.Epoch) (*client.Earnings, error) {
	if from < f.kept {
		return nil, &remote.Unserved{Causes: []error{fs.ErrNotExist}}
	}
	f.statements.Add(1)
	e := &client.Earnings{Paid: map[string]uint64{}}
	for epoch := from; epoch <= to; epoch++ {
		if epoch > f.settled {
			e.Held += client.Whole / 10
		} else {
			e.Paid[[]string{"ann", "bob"}[epoch%2]] += client.Whole / 10
		}
	}
	return e, nil
}

func open(t *testing.T, f *fake) func(address string, wanted ...string) string {
	handler := New(t.Context(), Config{Daemon: f, Genesis: meshtest.New(4).Genesis})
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

// A number could be another provider's name.
func TestThePagesCommandNamesTheProviderAsOneWord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		visit := open(t, &fake{latest: 124, settled: 124})
		visit("http://localhost/?budget=1000.00", "--provider "+template.HTMLEscapeString("'"+markup+"'")+" --from")
	})
}
