package page

import (
	"errors"
	"html/template"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/inspection"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
)

func TestEachAdvisedCommandIsComplete(t *testing.T) {
	const check = "provider check --full --genesis /g --only "
	failing := &inspection.Warning{Failing: mesh.Whole, Percent: 60}
	convict := &Standing{Epoch: 1, Row: client.Provider{Name: "-n"}, Reasons: []string{mesh.Whole.Remedy()}}
	for command, daemon := range map[string]*fake{
		check + "'" + markup + "'":                                                  {warning: failing},
		check + "-- -n":                                                             {standing: convict},
		"provider accept-loss --dir /d":                                             {trouble: errors.New(storage.AcceptHint)},
		"provider status --dir /d --only":                                           {standing: &Standing{Epoch: 1, Stage: MayStop}},
		"provider leave --cancel --dir /d --only":                                   {standing: &Standing{Epoch: 1, Stage: Leaving}},
		"provider set --capacity 11MB --dir /d --only":                              {space: provider.Space{Used: 5e6, Capacity: 5e6}},
		"provider set --capacity 6MB --dir /d --only":                               {space: provider.Space{Used: 5e6, MinFree: 1}},
		"rewards --provider id:0 --from 1 --to 1 --budget 9.00 --genesis /g --only": {},
	} {
		synctest.Test(t, func(t *testing.T) {
			daemon.latest = 1
			open(t, daemon)("http://localhost/?budget=9.00", "<code>auditmesh "+template.HTMLEscapeString(command)+"</code>")
		})
	}
}

func TestThePageNamesBadCopiesAndSaysIfThereAreMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		absent, damaged := client.ItemID{0xa}, client.ItemID{0xd}
		f := &fake{
			unserved: provider.Unserved{Absent: 1, Damaged: 1},
			named:    provider.UnservedIDs{Absent: []client.ItemID{absent}, Damaged: []client.ItemID{damaged}},
			standing: &Standing{Epoch: 1, Row: client.Provider{Lost: 30}},
		}
		for i := range byte(30) {
			f.lost = append(f.lost, client.ItemID{1, i})
		}
		visit := open(t, f)
		for range 2 {
			html := visit("http://localhost/", absent.String(), damaged.String(), f.lost[19].String(), "That names 20 of 30")
			if strings.Count(html, "That names") != 1 || strings.Contains(html, f.lost[20].String()) {
				t.Error(html)
			}
			time.Sleep(time.Minute)
		}
		if n := f.lostLists.Load(); n != 1 {
			t.Errorf("one verdict's findings were fetched %d times", n)
		}
	})
}
