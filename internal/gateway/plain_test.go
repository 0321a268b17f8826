package gateway

import (
	"encoding/json"
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"testing"
)

func TestEachBadRequestGetsItsStatus(t *testing.T) {
	g := newRig(t, 0)
	g.publish("b/dir/f", []byte("text"))
	dropped := g.publish("b/dropped", []byte("gone"))
	g.change(func() { delete(g.items, dropped) })
	g.withdraw("b/withdrawn")
	g.withdraw("b/dir")
	g.withdraw("unpublished/f")
	for request, want := range map[string]string{
		"GET http/items/xyz":                         "400",
		"GET http/items/" + strings.Repeat("ab", 32): "404",
		"GET http/files/b/none":                      "404",
		"GET http/files/b/di/":                       "404",
		"GET http/files/b/dir/f/":                    "404",
		"GET http/files/b/dir":                       "302",
		"GET http/files/b/dir/../dir/f":              "400",
		"GET http/files//b":                          "400",
		"GET http/files/b/?format=csv":               "400",
		"GET http/files/b/?recursive=maybe":          "400",
		"GET http/files/b/dropped":                   "503",
		"GET http/files/b/withdrawn":                 "410 withdrawn",
		"HEAD http/files/unpublished/f":              "410",
		"GET http/metrics":                           "404",
		"GET http/readyz":                            "200",
		"PUT http/files/b/new":                       "405",

		"HEAD s3/b":                                  "200",
		"HEAD s3/none":                               "404",
		"GET s3/b?location":                          "200 LocationConstraint",
		"GET s3/b?max-keys=0":                        "200 <IsTruncated>false",
		"GET s3/b?prefix=none&list-type=2":           "200 <KeyCount>0",
		"GET s3/b/dir/f?X-Amz-Signature=1&x-id=Get":  "200 text",
		"GET s3/none":                                "404 NoSuchBucket",
		"GET s3/none/f":                              "404 NoSuchBucket",
		"GET s3/b/dir":                               "404 NoSuchKey",
		"GET s3/b/dir/":                              "404 NoSuchKey",
		"GET s3/b/dropped":                           "503 ServiceUnavailable",
		"GET s3/b?max-keys=-1":                       "400 InvalidArgument",
		"GET s3/b?prefix=%zz":                        "400 InvalidArgument",
		"GET s3/b?encoding-type=hex":                 "400 InvalidArgument",
		"GET s3/b?list-type=2&continuation-token=ab": "400 InvalidArgument",
		"GET s3/b/withdrawn":                         "404 NoSuchKey",
		"GET s3/unpublished/f":                       "404 NoSuchKey",
		"GET s3/b/dir/f?partNumber=0":                "400 InvalidArgument",
		"GET s3/b/dir/f?partNumber=2":                "416 InvalidPartNumber",
		"GET s3/b?versions":                          "501 NotImplemented",
		"GET s3/b/dir/f?acl":                         "501 NotImplemented",
		"DELETE s3/b/dir/f":                          "405 MethodNotAllowed",
	} {
		method, url, _ := strings.Cut(strings.NewReplacer(" http", " "+g.plain, " s3", " "+g.s3).Replace(request), " ")
		status, text, _ := strings.Cut(want, " ")
		if got := ask(method, url); fmt.Sprint(got.status) != status || !strings.Contains(got.body, text) {
			t.Errorf("%s gave %d %q, want %s", request, got.status, got.body, want)
		}
	}
	if got := get(g.admin + "/metrics").body; !strings.Contains(got, `auditmesh_gateway_requests_total{protocol="s3",result="501"} 2`) {
		t.Errorf("the metrics are:\n%s", got)
	}
}

func TestWhatCannotBeFoundOutIsNeverCalledAbsent(t *testing.T) {
	g := newRig(t, 0)
	id := g.publish("b/f", nil)
	g.change(func() { g.fault = func() error { return errOutage } })
	for _, url := range []string{
		g.plain + "/items/" + id.String(), g.plain + "/files/", g.plain + "/files/b", g.plain + "/files/b/", g.plain + "/files/b/f", g.plain + "/readyz",
		g.s3 + "/", g.s3 + "/b", g.s3 + "/b?list-type=2", g.s3 + "/b?max-keys=0", g.s3 + "/b?location", g.s3 + "/b/f", g.admin + "/readyz",
	} {
		for _, method := range []string{http.MethodGet, http.MethodHead} {
			if got := ask(method, url); got.status != http.StatusServiceUnavailable {
				t.Errorf("%s %s gave %d", method, url, got.status)
			}
		}
	}
}

func TestALongListingIsWholeOrBreaksOff(t *testing.T) {
	g := newRig(t, 0)
	for i := range 2500 {
		g.publish(fmt.Sprint("b/", i), nil)
	}
	if got := get(g.plain + "/files/?format=jsonl&recursive"); got.broken || strings.Count(got.body, "\n") != 2500 {
		t.Errorf("the listing has %d lines", strings.Count(got.body, "\n"))
	}
	pages := 0
	g.change(func() {
		g.fault = func() error {
			pages++
			return map[int]error{3: errOutage}[pages]
		}
	})
	if got := get(g.plain + "/files/b/"); !got.broken {
		t.Error("a listing that lacks its last page looks whole")
	}
}

func TestOnlyKnownHostNamesAreServed(t *testing.T) {
	g := newRig(t, 0)
	g.publish("b/f", nil)
	for host, want := range map[string]int{
		"localhost:7900": 200, "127.0.0.1": 200, "[::1]:7900": 200, "Data.Example.org:443": 200,
		"rebound.example:7900": 403, "localhost.example": 403, "127.0.0.1.example": 403, "b.localhost": 403, "b.data.example.org": 403,
	} {
		if plain, s3 := get(g.plain+"/files/b/f", "Host", host), get(g.s3+"/b/f", "Host", host); plain.status != want || s3.status != want {
			t.Errorf("%s gave %d and %d", host, plain.status, s3.status)
		}
	}
}

func TestNamesStayTextAndStoredPagesDoNotRun(t *testing.T) {
	g := newRig(t, 0)
	names := []string{"\"><script>x.html", "%41 +?#.svg", "a\nb\xff.xhtml", "javascript:x.js", "page"}
	for _, name := range names {
		g.publish("<script>/"+name, []byte("<html><script>"+name))
	}
	folder := g.plain + "/files/%3Cscript%3E/"
	listing, rows := get(folder).body, strings.Split(get(folder+"?format=jsonl").body, "\n")
	if strings.Contains(listing, "<script") {
		t.Errorf("a name became markup:\n%s", listing)
	}
	links := regexp.MustCompile(`href="([^":]*)"`).FindAllStringSubmatch(listing, -1)[1:]
	for i, name := range names {
		var row struct{ URL string }
		must(0, json.Unmarshal([]byte(rows[i]), &row))
		got := get(folder + links[i][1])
		if got.body != "<html><script>"+name || get(g.plain+row.URL).body != got.body {
			t.Errorf("the link to %q gave %q", name, got.body)
		}
		inert := regexp.MustCompile(`^(text/plain|application/octet-stream)`).MatchString(got.header.Get("Content-Type"))
		if !inert || got.header.Get("X-Content-Type-Options") != "nosniff" || got.header.Get("Content-Security-Policy") != "sandbox allow-downloads allow-same-origin" {
			t.Errorf("%q came with %v", name, got.header)
		}
	}
}

// e2e/explorer has the test in a browser.
func TestTheSandboxAllowsDownloadsAndAudio(t *testing.T) {
	r := newRig(t, 0)
	r.publish("data/all.gz", []byte("bytes"))
	r.publish("data/talk.mp3", []byte("sound"))
	for name, needed := range map[string]string{"data/": "allow-downloads", "data/talk.mp3": "allow-same-origin"} {
		t.Run(needed, func(t *testing.T) {
			got := get(r.plain+"/files/"+name, "Accept", "text/html")
			if got.status != http.StatusOK {
				t.Fatalf("%s gives %+v", name, got)
			}
			policy := got.header.Get("Content-Security-Policy")
			if strings.Contains(policy, "sandbox") && !strings.Contains(policy, needed) {
				t.Errorf("%s has the policy %q", name, policy)
			}
		})
	}
}
