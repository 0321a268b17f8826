package provider

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/assign"
	"github.com/auditmesh/auditmesh/internal/access/download"
	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/access/upload"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func takingAssignments(c *Config) {
	c.Fetch = &fetch.Config{Allow: fetch.Loopback, Timeout: 10 * time.Minute}
}

func assignmentOf(data []byte, from ...fetch.Source) assign.Assignment {
	a := assign.Assignment{Item: content.ID(data), Size: uint64(len(data))}
	for _, source := range from {
		a.Sources = append(a.Sources, download.Holder{Source: source, Name: source.URL})
	}
	return a
}

// assign has the archive assign a copy, and returns the status with which that ends.
func (d *daemon) assign(a assign.Assignment) assign.Status {
	d.t.Helper()
	c, to := assign.Client{HTTP: fetcher.HTTPClient(), Secret: d.Archive}, assign.Target{URL: d.source.URL, Key: own.Public().Sign}
	status, err := c.Assign(d.t.Context(), to, a)
	for ; err == nil && status.State.Active(); time.Sleep(5 * time.Millisecond) {
		status, err = c.Status(d.t.Context(), to, a.Item)
	}
	check(d.t, err)
	return status
}

func TestAnAssignedItemIsCopiedFromADaemonOrAStockServer(t *testing.T) {
	holder := start(t, nil)
	web := httptest.NewServer(http.FileServer(http.Dir(holder.folder.String())))
	defer web.Close()
	for _, from := range []fetch.Source{holder.source, {URL: web.URL, Stock: true}} {
		target := start(t, takingAssignments)
		for _, size := range []int{0, 1, content.GroupSize + 1, 3 << 20} {
			data := randomBytes(1, size)
			holder.add(data)
			_, err := holder.folder.ExposeUploads(t.Context())
			check(t, err)
			a := assignmentOf(data, from)
			a.Basis = upload.Basis{Seq: 7}
			if got := target.assign(a); got.State != assign.Done || got.Bytes != a.Size || target.serves(data) != mesh.Pass {
				t.Errorf("%d bytes from %+v: %+v", size, from, got)
			}
			if basis, err := target.folder.Basis(a.Item); basis != a.Basis {
				t.Errorf("prune would go by %v, %v", basis, err)
			}
		}
	}
}

func TestAnAssignmentRepairsALostCopyFromOneWithOtherDamage(t *testing.T) {
	holder, target, data := start(t, nil), start(t, takingAssignments), randomBytes(1, 500_000)
	holder.overwrite(content.ItemPath(holder.add(data).ID), 400_000)
	target.overwrite(content.ItemPath(target.add(data).ID), 100_000)
	target.unproved.add(content.ID(data), 500_000, true)
	got := target.assign(assignmentOf(data, holder.source))
	if got.State != assign.Done || !got.Sources[0].Damaged || got.Sources[0].Bytes > 320_000 || target.serves(data) != mesh.Pass || target.unproved.has(content.ID(data)) {
		t.Errorf("%+v", got)
	}
}

func TestAnAssignmentKeepsToTheLimitsOfAnUpload(t *testing.T) {
	holder, data := start(t, nil), randomBytes(1, 50_000)
	holder.add(data)
	for name, c := range map[string]struct {
		limit func(*Config, *assign.Assignment)
		want  assign.Cause
	}{
		"the owner's capacity":   {func(c *Config, _ *assign.Assignment) { c.Capacity = 40_000 }, assign.NoRoom},
		"the catalog's capacity": {func(_ *Config, a *assign.Assignment) { a.Capacity = 40_000 }, assign.NoRoom},
		"the free space":         {func(c *Config, _ *assign.Assignment) { c.MinFree = 1 << 62 }, assign.NoRoom},
		"a bare mount point":     {func(_ *Config, a *assign.Assignment) { a.Holds = true }, assign.StoreFailed},
	} {
		a := assignmentOf(data, holder.source)
		target := start(t, func(config *Config) { takingAssignments(config); c.limit(config, &a) })
		if got := target.assign(a); got.Cause != c.want || got.Bytes > 0 || strings.Contains(got.Detail, target.folder.String()) {
			t.Errorf("%s: %+v", name, got)
		}
	}
}

func TestTheAddressGuardCoversAnAssignmentsSources(t *testing.T) {
	holder, data := start(t, nil), randomBytes(1, 100)
	holder.add(data)
	target := start(t, func(c *Config) {
		c.Fetch = &fetch.Config{
			Allow: []netip.Prefix{netip.MustParsePrefix("10.1.0.0/16")},
			Resolve: func(context.Context, string) ([]netip.Addr, error) {
				return []netip.Addr{netip.MustParseAddr("192.168.0.1")}, nil
			},
			Dial: func(_ context.Context, _, address string) (net.Conn, error) {
				if address != "10.1.0.1:80" {
					t.Errorf("%s is dialled", address)
					return nil, errors.ErrUnsupported
				}
				return net.Dial("tcp", strings.TrimPrefix(holder.source.URL, "http://"))
			},
		}
	})
	a := assignmentOf(data, fetch.Source{URL: "http://10.2.0.1"}, fetch.Source{URL: "http://router.example"}, fetch.Source{URL: "http://10.1.0.1"})
	a.Sources[2].Tier = download.LastResort
	got := target.assign(a)
	if got.State != assign.Done || !strings.Contains(got.Sources[0].Error, "not allowed") || !strings.Contains(got.Sources[1].Error, "not allowed") {
		t.Errorf("%+v", got)
	}
}

func TestOnlyAFreshOrderByAnAuthorizedKeyIsTaken(t *testing.T) {
	d, c, now := start(t, takingAssignments), assign.Client{HTTP: fetcher.HTTPClient()}, time.Now()
	for cause, order := range map[string]assign.Order{
		"not authorized": assign.Sign(stranger, own.Public().Sign, assign.Ask, assign.Assignment{}, now),
		"not signed for": assign.Sign(d.Archive, stranger.Public().Sign, assign.Fetch, assign.Assignment{}, now),
		"has expired":    assign.Sign(d.Archive, own.Public().Sign, assign.Cancel, assign.Assignment{}, now.Add(-2*assign.OrderLife)),
	} {
		_, err := c.Send(t.Context(), d.source.URL, order)
		wantError(t, err, cause)
	}
	order := assign.Sign(d.Archive, own.Public().Sign, assign.Ask, assign.Assignment{}, now)
	if got, err := c.Send(t.Context(), d.source.URL, order); got.State != assign.Unknown {
		t.Errorf("a sound order: %+v, %v", got, err)
	}
	d.config.Authority.Update(&mesh.Charter{Archive: stranger.Public().Sign})
	_, err := c.Send(t.Context(), d.source.URL, order)
	wantError(t, err, "not authorized")
	if _, err := c.Send(t.Context(), start(t, nil).source.URL, order); !errors.Is(err, assign.ErrUnsupported) {
		t.Errorf("a daemon that takes none: %v", err)
	}
}

func TestUploadsAndAssignmentsKeepToTheRateForReceiving(t *testing.T) {
	holder, data := start(t, nil), randomBytes(1, 400_000)
	holder.add(data)
	target := start(t, func(c *Config) { takingAssignments(c); c.ReceiveRate = 1e6 })
	began := time.Now()
	got := target.assign(assignmentOf(data, holder.source))
	target.add(data)
	if took := time.Since(began); got.State != assign.Done || took < 700*time.Millisecond { // a tenth of a second comes at once
		t.Errorf("%+v after %v", got, took)
	}
}
