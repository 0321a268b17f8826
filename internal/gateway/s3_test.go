package gateway

import (
	"encoding/xml"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"
)

type parsedList struct {
	IsTruncated                       bool
	NextMarker, NextContinuationToken string
	Keys                              []string `xml:"Contents>Key"`
	Prefixes                          []string `xml:"CommonPrefixes>Prefix"`
}

// listAll pages through the bucket b, and calls between after each page.
func (g *rig) listAll(query url.Values, between func()) (all []string) {
	query.Set("encoding-type", "url")
	for {
		var list parsedList
		must(0, xml.Unmarshal([]byte(get(g.s3+"/b?"+query.Encode()).body), &list))
		page := slices.Concat(list.Keys, list.Prefixes)
		for i := range page {
			page[i] = must(url.QueryUnescape(page[i]))
		}
		slices.Sort(page)
		if all = append(all, page...); !list.IsTruncated {
			return all
		}
		query.Set("marker", must(url.QueryUnescape(list.NextMarker)))
		query.Set("continuation-token", list.NextContinuationToken)
		between()
	}
}

func randomKey(r *rand.Rand, most int) (key string) {
	for range r.IntN(most + 1) {
		key += []string{"a", "a/", "a.", "a0", "\xff", "+ %", "<\x01/"}[r.IntN(7)]
	}
	return key
}

func TestBothListingsGiveEachKeyOnceInByteOrder(t *testing.T) {
	g, r := newRig(t, 0), rand.New(rand.NewPCG(1, 0))
	g.publish("b.other/a", nil)
	g.publish("b0/a", nil)
	var keys []string
	for i := range 100 {
		keys = append(keys, randomKey(r, 4)+"a")
		g.publish("b/"+keys[i], nil)
	}
	for range 300 {
		prefix, after, delimiter := randomKey(r, 2), randomKey(r, 2), []string{"", "/", "/", "a", "a."}[r.IntN(5)]
		query := url.Values{
			"list-type": {fmt.Sprint(1 + r.IntN(2))}, "max-keys": {fmt.Sprint(1 + r.IntN(9))},
			"prefix": {prefix}, "delimiter": {delimiter}, "marker": {after}, "start-after": {after},
		}
		if got, want := g.listAll(query, func() {}), grouped(keys, prefix, delimiter, after, delimiter == ""); !slices.Equal(got, want) {
			t.Fatalf("%q gave %q, want %q", query, got, want)
		}
	}
}

func TestAKeyThatOutlastsRepublishingIsListedOnce(t *testing.T) {
	g, r := newRig(t, 0), rand.New(rand.NewPCG(1, 0))
	var lasting []string
	for i := range 60 {
		lasting = append(lasting, fmt.Sprintf("%02d-lasting", i))
		g.publish("b/"+lasting[i], nil)
	}
	for _, version := range []string{"1", "2"} {
		got := g.listAll(url.Values{"list-type": {version}, "max-keys": {"3"}}, func() {
			for range 20 {
				g.publish(fmt.Sprintf("b/%02d-passing", r.IntN(60)), nil)
				g.change(func() { delete(g.names, fmt.Sprintf("b/%02d-passing", r.IntN(60))) })
			}
		})
		if got = slices.DeleteFunc(got, func(key string) bool { return strings.HasSuffix(key, "passing") }); !slices.Equal(got, lasting) {
			t.Errorf("version %s gave %q", version, got)
		}
	}
}

func TestAnotherGatewayGoesOnFromATokenUnlessItIsBehind(t *testing.T) {
	ahead, behind := newRig(t, 0), newRig(t, 0)
	ahead.publish("b/1", nil)
	ahead.publish("b/2", nil)
	behind.publish("b/1", nil)
	var list parsedList
	must(0, xml.Unmarshal([]byte(get(ahead.s3+"/b?list-type=2&max-keys=1").body), &list))
	next := behind.s3 + "/b?list-type=2&continuation-token=" + list.NextContinuationToken
	if got := get(next); got.status != http.StatusServiceUnavailable {
		t.Errorf("the gateway that is behind gave %v", got)
	}
	behind.publish("b/2", nil)
	if got := get(next); !strings.Contains(got.body, "<Key>2<") {
		t.Errorf("once it had caught up, it gave %v", got)
	}
}

func TestAKeyThatXMLCannotCarryIsNeverListedAsAnother(t *testing.T) {
	for key, fits := range map[string]bool{"<&>]]> \"é\r\n\t": true, "a\x01": false, "a\xff": false} {
		g := newRig(t, 0)
		g.publish("b/"+key, nil)
		var list parsedList
		if err := xml.Unmarshal([]byte(get(g.s3+"/b").body), &list); (err == nil) != fits || fits && !slices.Equal(list.Keys, []string{key}) {
			t.Errorf("%q was listed as %q, %v", key, list.Keys, err)
		}
	}
}

func TestS3TakesABareTagAndOverridesButServesNoPage(t *testing.T) {
	g := newRig(t, 0)
	tag := etag(g.publish("b/f", []byte("<script>")))
	got := get(g.s3+"/b/f?response-content-disposition=attachment&response-content-type=Text/HTML", "If-Match", strings.Trim(tag, `"`))
	if got.status != http.StatusOK || got.header.Get("Content-Disposition") != "attachment" || !strings.HasPrefix(got.header.Get("Content-Type"), "text/plain") {
		t.Errorf("got %+v", got)
	}
}

func TestTheFirstPartIsTheWholeObject(t *testing.T) {
	g := newRig(t, 0)
	g.publish("b/f", []byte("text"))
	got := get(g.s3 + "/b/f?partNumber=1")
	if got.status != http.StatusPartialContent || got.body != "text" || got.header.Get("Content-Range") != "bytes 0-3/4" || got.header.Get("X-Amz-Mp-Parts-Count") != "1" {
		t.Errorf("got %+v", got)
	}
	if got := get(g.s3+"/b/f?partNumber=1", "Range", "bytes=1-"); got.status != http.StatusBadRequest {
		t.Errorf("with a range, it gave %+v", got)
	}
}

func TestAnObjectAndItsListingHaveOneDateBetween1970AndNow(t *testing.T) {
	g := newRig(t, 0)
	g.publish("b/f", nil)
	for own, want := range map[int64]int64{1e9: 1e9, 0: 1, -1e9: 1, time.Now().Unix() + 3600: 1, 1e12: 1} {
		g.date("b/f", time.Unix(own, 0))
		date := time.Unix(want, 0).UTC()
		if header, listing := get(g.s3+"/b/f").header.Get("Last-Modified"), get(g.s3+"/b").body; header != date.Format(http.TimeFormat) || !strings.Contains(listing, date.Format(s3Time)) {
			t.Errorf("a file of time %d is dated %s, and the listing is %s", own, header, listing)
		}
	}
}
