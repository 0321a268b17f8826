package gateway

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"mime"
	"mime/multipart"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// parts returns the body of a reply, or each range if it has several.
func (r reply) parts() (bodies []string) {
	_, parameters, _ := mime.ParseMediaType(r.header.Get("Content-Type"))
	if parameters["boundary"] == "" {
		return []string{r.body}
	}
	all := multipart.NewReader(strings.NewReader(r.body), parameters["boundary"])
	for part, err := all.NextPart(); err == nil; part, err = all.NextPart() {
		bodies = append(bodies, string(must(io.ReadAll(part))))
	}
	return bodies
}

func TestEveryReadIsRightOrVisiblyFails(t *testing.T) {
	const cacheBytes = 600_000
	g, r, faults := newRig(t, cacheBytes), rand.New(rand.NewPCG(1, 0)), rand.New(rand.NewPCG(2, 0))
	var files [][]byte
	var urls [][]string
	for i, size := range []int{0, 1, 1000, blockSize - 1, blockSize, blockSize + 1, 3 * blockSize, 700_000} {
		files = append(files, randomBytes(size))
		path := fmt.Sprint("b/", i)
		urls = append(urls, []string{g.plain + "/items/" + g.publish(path, files[i]).String(), g.plain + "/files/" + path, g.s3 + "/" + path})
	}
	outcomes, faulty := map[string]int{}, false
	for step := range 2000 {
		if step == 500 {
			faulty = true
			g.change(func() { g.fault = func() error { return []error{nil, nil, errOutage}[faults.IntN(3)] } })
		}
		i := r.IntN(len(files))
		data := files[i]
		var want, ranges []string
		for range r.IntN(min(len(data), 3) + 1) {
			first := r.IntN(len(data))
			last := first + r.IntN(1+len(data)/4)
			want, ranges = append(want, string(data[first:min(last+1, len(data))])), append(ranges, fmt.Sprintf("%d-%d", first, last))
		}
		headers := []string{"Range", "bytes=" + strings.Join(ranges, ", ")}
		if ranges == nil {
			want, headers = []string{string(data)}, nil
		}
		switch got := get(urls[i][r.IntN(3)], headers...); {
		case faulty && got.broken:
			outcomes["broken"]++
		case faulty && got.status == http.StatusServiceUnavailable && got.header.Get("ETag")+got.header.Get("Content-Range") == "":
			outcomes["refused"]++
		case got.status/100 == 2 && !got.broken && slices.Equal(got.parts(), want):
			outcomes["right"]++
		default:
			t.Fatalf("step %d: %q of %d bytes gave %d, %v and %d bytes", step, ranges, len(data), got.status, got.header, len(got.body))
		}
		if used := g.gateway.cache.bytes(); used > cacheBytes {
			t.Fatalf("the cache has %d bytes", used)
		}
	}
	if len(outcomes) != 3 {
		t.Errorf("not every outcome occurred: %v", outcomes)
	}
}

func TestConditionsAndRanges(t *testing.T) {
	g := newRig(t, 0)
	tag := etag(g.publish("b/f", []byte("0123456789")))
	const then, before = "its Last-Modified", "Sat, 08 Sep 2001 01:46:40 GMT"
	getWith := func(url string, headers []string) reply {
		headers = slices.Clone(headers)
		if i := slices.Index(headers, then); i >= 0 {
			headers[i] = get(url).header.Get("Last-Modified")
		}
		return get(url, headers...)
	}
	for _, c := range []struct {
		headers []string
		status  int
		body    string // or S3's code for an error
	}{
		{[]string{"Range", "bytes=-3"}, 206, "789"},
		{[]string{"Range", "bytes=8-"}, 206, "89"},
		{[]string{"Range", "bytes=8-9223372036854775807"}, 206, "89"},
		{[]string{"Range", "bytes=8-99999999999999999999999"}, 206, "89"},
		{[]string{"Range", "bytes=-99999999999999999999999"}, 206, "0123456789"},
		{[]string{"Range", "bytes=8-99999999999999999999999x"}, 416, "InvalidRange"},
		{[]string{"Range", "bytes=99999999999999999999999-"}, 416, "InvalidRange"},
		{[]string{"If-Match", `"older"`, "If-Match", tag}, 200, "0123456789"},
		{[]string{"If-None-Match", `"older"`, "If-None-Match", tag}, 304, ""},
		{[]string{"If-Unmodified-Since", before, "If-Modified-Since", "Fri, 01 Jan 2999 00:00:00 GMT"}, 412, "PreconditionFailed"},
		{[]string{"Range", "bytes=10-"}, 416, "InvalidRange"},
		{[]string{"Range", "bytes=-0"}, 416, "InvalidRange"},
		{[]string{"Range", "bytes=5-2"}, 416, "InvalidRange"},
		{[]string{"Range", "bytes=1-2", "If-Range", tag}, 206, "12"},
		{[]string{"Range", "bytes=1-2", "If-Range", `"older"`}, 200, "0123456789"},
		{[]string{"Range", "bytes=1-2", "If-Range", then}, 206, "12"},
		{[]string{"Range", "Bytes=1-2"}, 206, "12"},
		{[]string{"Range", "lines=1-2"}, 200, "0123456789"},
		{[]string{"Range", "bytes=0-0,-0"}, 206, "0"},
		{[]string{"If-Unmodified-Since", then}, 200, "0123456789"},
		{[]string{"If-None-Match", tag}, 304, ""},
		{[]string{"If-Modified-Since", then}, 304, ""},
		{[]string{"If-Modified-Since", then, "If-None-Match", `"older"`}, 200, "0123456789"},
		{[]string{"If-Match", `"older"`}, 412, "PreconditionFailed"},
		{[]string{"If-Unmodified-Since", before}, 412, "PreconditionFailed"},
	} {
		plain, s3 := getWith(g.plain+"/files/b/f", c.headers), getWith(g.s3+"/b/f", c.headers)
		right := plain.body == c.body && s3.body == c.body || strings.Contains(s3.body, "<Code>"+c.body+"<")
		if plain.status != c.status || s3.status != c.status || !right {
			t.Errorf("%q gave %v and %v", c.headers, plain, s3)
		}
	}
	fetched := g.fetched.Load()
	if got := ask(http.MethodHead, g.s3+"/b/f"); got.header.Get("Content-Length") != "10" || got.header.Get("ETag") != tag || g.fetched.Load() != fetched {
		t.Errorf("HEAD gave %v, or read the item", got)
	}
}

func TestAPassOverManyFilesLeavesAHotOneInTheCache(t *testing.T) {
	g := newRig(t, 8*blockSize)
	g.publish("b/hot", randomBytes(100_000))
	g.publish("b/large", randomBytes(50*blockSize))
	for _, name := range []string{"hot", "hot", "large", "large"} {
		get(g.s3 + "/b/" + name)
	}
	fetched := g.fetched.Load()
	get(g.s3 + "/b/hot")
	get(g.s3+"/b/large", "Range", "bytes=10-20")
	if more := g.fetched.Load() - fetched; more != blockSize {
		t.Errorf("a cached file and a short range fetched %d bytes, want one block", more)
	}
}

func TestStalledReadersHoldBoundedMemoryThenNoneAndCanGoOn(t *testing.T) {
	source, data := newSource(), randomBytes(60<<20)
	id := source.publish("b/f", data)
	synctest.Test(t, func(t *testing.T) {
		g := newGateway(source, 0)
		var stalled []*reader
		for i := range 1000 {
			r := g.newReader(t.Context(), id, int64(len(data)), nil)
			if i < 20 { // these first look fast
				must(io.CopyN(io.Discard, r, firstStream))
			}
			must(r.Read(make([]byte, 1)))
			stalled = append(stalled, r)
		}
		if used := g.readAhead.bytes(); used < readAheadBytes/2 || used > readAheadBytes+1000*leastStream {
			t.Errorf("the readers hold %d bytes", used)
		}
		began := time.Now()
		if got := must(io.ReadAll(g.newReader(t.Context(), id, int64(len(data)), nil))); !bytes.Equal(got, data) || time.Since(began) > 0 {
			t.Errorf("beside them, a read took %v or was wrong", time.Since(began))
		}
		time.Sleep(streamPatience + time.Second)
		if used := g.readAhead.bytes(); used != 0 {
			t.Errorf("the readers still hold %d bytes", used)
		}
		if got := must(io.ReadAll(stalled[999])); !bytes.Equal(got, data[1:]) {
			t.Error("a reader that went on got wrong bytes")
		}
	})
}

func TestASlowReaderDoesNotFetchAFileManyTimesOver(t *testing.T) {
	source, data := newSource(), randomBytes(20<<20)
	id := source.publish("b/f", data)
	synctest.Test(t, func(t *testing.T) {
		g := newGateway(source, 0)
		r, buffer := g.newReader(t.Context(), id, int64(len(data)), nil), make([]byte, 1<<20)
		// A full socket takes about a megabyte at a time.
		for _, err := io.ReadFull(r, buffer); err == nil; _, err = io.ReadFull(r, buffer) {
			time.Sleep(10 * time.Second)
		}
		if fetched := source.fetched.Load() - firstStream; fetched > int64(len(data))*5/4 {
			t.Errorf("it fetched %d bytes for %d", fetched, len(data))
		}
	})
}

func TestAClientThatLeavesFreesItsMemoryAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := newSource()
		g, id := newGateway(source, 0), source.publish("b/f", randomBytes(1<<20))
		ctx, leave := context.WithCancel(t.Context())
		must(g.newReader(ctx, id, 1<<20, nil).Read(make([]byte, 1)))
		leave()
		synctest.Wait()
		if used := g.readAhead.bytes(); used != 0 {
			t.Errorf("it holds %d bytes", used)
		}
	})
}

func TestRangesOfAnEmptyFileEndAfterTheFirst(t *testing.T) {
	g := newRig(t, 0)
	tag := etag(g.publish("b/f", nil))
	for _, url := range []string{g.plain + "/files/b/f", g.s3 + "/b/f"} {
		if got := get(url, "Range", "bytes=0-5242879"); got.status != http.StatusOK {
			t.Errorf("the first range gave %+v", got)
		}
		for ifRange, want := range map[string]int{"": 416, tag: 416, `"other"`: 200} {
			if got := get(url, "Range", "bytes=5242880-10485759", "If-Range", ifRange); got.status != want {
				t.Errorf("with If-Range %s, the second range gave %+v", ifRange, got)
			}
		}
	}
}

func TestOnlyS3TakesARangeInAHead(t *testing.T) {
	g := newRig(t, 0)
	g.publish("b/f", []byte("0123456789"))
	for url, want := range map[string]string{g.plain + "/files/b/f": "200 10", g.s3 + "/b/f": "206 2"} {
		if got := ask(http.MethodHead, url, "Range", "bytes=1-2"); fmt.Sprint(got.status, " ", got.header.Get("Content-Length")) != want {
			t.Errorf("%s gave %+v", url, got)
		}
	}
}

func TestCachesMayKeepAFileBrieflyButNoListingOrError(t *testing.T) {
	g := newRig(t, 0)
	g.publish("b/f", []byte("text"))
	g.withdraw("b/gone")
	for path, want := range map[string]string{"/b/f": "max-age=60", "/b/": "no-cache", "/b/gone": "no-store"} {
		for _, url := range []string{g.plain + "/files" + path, g.s3 + path} {
			if got := get(url).header.Get("Cache-Control"); got != want {
				t.Errorf("%s has %q", url, got)
			}
		}
	}
}

// A withdrawal may be cut short after its record, and so leave the name.
func TestAPathWhoseItemIsGoneIsNotServedFromTheCache(t *testing.T) {
	g := newRig(t, 8*blockSize)
	id := g.publish("b/f", randomBytes(1000))
	for range 3 {
		get(g.s3 + "/b/f")
	}
	g.change(func() { delete(g.items, id) })
	for _, url := range []string{g.plain + "/files/b/f", g.s3 + "/b/f"} {
		for name, got := range map[string]reply{"GET": get(url), "HEAD": ask(http.MethodHead, url), "a proxy's check": get(url, "If-None-Match", etag(id))} {
			if got.status != http.StatusServiceUnavailable || got.header.Get("Cache-Control") != "no-store" {
				t.Errorf("%s of %s gave %d with %v", name, url, got.status, got.header)
			}
		}
	}
}
