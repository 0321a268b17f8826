package archive_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

func providerAt(name, url string) archive.Record {
	return archive.Record{Role: archive.RoleProvider, Name: name, URL: url, Keys: meshtest.Key(name).Public()}
}

func TestAnUpdateChangesWhatItsRecordStatesAndReportsExactlyThat(t *testing.T) {
	t.Parallel()
	f, random := archivetest.NewFixture(t, 0), rand.New(rand.NewPCG(1, 2))
	check(t, f.Add(providerAt("attic", "http://attic.example")))
	want := must(f.Provider("attic"))
	for range 60 {
		r, was, before := providerAt("attic", fmt.Sprint("http://attic.example:", 1+random.IntN(2))), want, f.Members()
		want.URL = r.URL
		if random.IntN(3) == 0 {
			want.Payee = []string{"", "ann", "bob"}[random.IntN(3)]
			r.Payee = new(want.Payee)
		}
		if random.IntN(3) == 0 {
			want.Capacity = random.Uint64N(3)
			r.Capacity = new(want.Capacity)
		}
		if random.IntN(3) == 0 {
			want.RunsJobs = random.IntN(2) == 0
			r.RunsJobs = new(want.RunsJobs)
		}
		if err := f.Update(must(archive.ParseRecord(r.Encode()))); errors.Is(err, archive.ErrNoChange) != (want == was) || must(f.Provider("attic")) != want {
			t.Fatalf("%s\ngives %+v and %v, want %+v", r.Encode(), must(f.Provider("attic")), err, want)
		}
		reported := f.Members().Since(before, r.Role, r.Name)
		for field, changed := range map[string]bool{
			"url": want.URL != was.URL, "payee": want.Payee != was.Payee, "capacity": want.Capacity != was.Capacity, "runs_jobs": want.RunsJobs != was.RunsJobs, "key": false,
		} {
			if slices.ContainsFunc(reported, func(d archive.Difference) bool { return d.Field == field }) != changed {
				t.Fatalf("from %+v to %+v, the report is %v", was, want, reported)
			}
		}
	}
}

func TestADaemonThatBecomesAStockServerStopsOfferingJobs(t *testing.T) {
	t.Parallel()
	f, r := archivetest.NewFixture(t, 0), providerAt("attic", "http://attic.example")
	r.RunsJobs, r.Payee = new(true), new("ann")
	check(t, f.Add(r))
	check(t, f.Update(archive.Record{Role: r.Role, Name: r.Name, URL: r.URL, Kind: catalog.Stock}))
	if p := must(f.Provider("attic")); p.RunsJobs || p.Payee != "ann" {
		t.Errorf("it is %+v", p)
	}
}

func TestNoProviderIsPutAtAnothersAddress(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 0)
	check(t, f.Add(providerAt("a", "http://home.example/a"), providerAt("b", "http://home.example/b")))
	for _, url := range []string{"http://home.example/a", "http://HOME.example.:080/a"} {
		wantError(t, f.Add(providerAt("c", url)), "address of its own")
		wantError(t, f.Update(providerAt("b", url)), "address of its own")
		wantError(t, f.EditProvider("b", func(p *catalog.Provider) { p.URL = url }), "address of its own")
	}
	wantError(t, f.Add(providerAt("c", "http://new.example"), providerAt("d", "http://new.example")), "address of its own")
	wantError(t, f.Add(providerAt("c", "http://203.0.113.7"), providerAt("d", "http://[::ffff:203.0.113.7]")), "address of its own")
	check(t, f.Update(providerAt("a", "http://home.example/b"), providerAt("b", "http://home.example/a")))

	check(t, f.EditProvider("a", func(p *catalog.Provider) { p.Retired = true }))
	check(t, f.Add(providerAt("c", "http://home.example/b")))
	wantError(t, f.Update(providerAt("a", "http://home.example/b")), "address of its own")
}

func TestOnlyARecordWithTheMembersKeyIsPointedToUpdate(t *testing.T) {
	t.Parallel()
	f, first := archivetest.NewFixture(t, 0), providerAt("attic", "http://ann.example")
	check(t, f.Add(first))
	wantError(t, f.Add(first), "archive update")
	wantError(t, f.Update(first, providerAt("attic", "http://bob.example")), "two of these records")
	second := providerAt("attic", "http://bob.example")
	second.Keys = meshtest.Key("bob").Public()
	if err := fmt.Sprint(f.Add(second)); !strings.Contains(err, "another name") || strings.Contains(err, "update") {
		t.Errorf("a second party with the name is told: %s", err)
	}
}

func TestAProviderNeedsIPv4(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 1)
	const url = "http://[2001:db8::1]:7500"
	wantError(t, f.Add(providerAt("new", url)), "IPv4")
	wantError(t, f.EditProvider("p0", func(p *catalog.Provider) { p.URL = url }), "IPv4")
}

func TestPrivateAddressesAreRecognized(t *testing.T) {
	t.Parallel()
	for url, want := range map[string]bool{
		"http://192.168.77.10:7500": true, "http://100.64.0.1": true, "http://localhost:7500": true, "http://nas": true,
		"http://NAS.local.": true, "http://nas.home.arpa": true, "http://203.0.113.7": false, "https://local.example.org": false, "": false,
	} {
		if archive.IsPrivateURL(url) != want {
			t.Errorf("%q is private: want %v", url, want)
		}
	}
}
