package gateway

import (
	"cmp"
	"encoding/base64"
	"encoding/xml"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// S3's own limits on a page.
const (
	maxKeys    = 1000
	maxBuckets = 10_000
)

// listAgainAfter is how often a listing that waits is tried.
const listAgainAfter = time.Second

const s3Time = "2006-01-02T15:04:05.000Z"

var (
	listBucketsParameters = []string{"prefix", "max-buckets", "continuation-token"}
	listObjectsParameters = []string{"list-type", "prefix", "delimiter", "max-keys", "encoding-type", "marker", "start-after", "continuation-token", "fetch-owner"}
)

type bucketList struct {
	XMLName           xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ ListAllMyBucketsResult"`
	Buckets           struct{ Bucket []bucketEntry }
	ContinuationToken string `xml:",omitempty"`
}

type bucketEntry struct {
	Name         *xmlText
	CreationDate string
}

func (g *Gateway) listBuckets(w *answer, r *http.Request, query url.Values) error {
	limit, err := parseLimit(query, "max-buckets", 1, maxBuckets)
	if err != nil {
		return err
	}
	page, err := g.continueList(r, client.ListOptions{Prefix: query.Get("prefix"), Limit: limit}, query.Get("continuation-token"))
	if err != nil {
		return err
	}
	list := bucketList{ContinuationToken: continuationToken(page)}
	for _, name := range page.Names {
		if bucket, rest, _ := strings.Cut(name.Path, "/"); rest == "" {
			list.Buckets.Bucket = append(list.Buckets.Bucket, bucketEntry{exactText(bucket), "1970-01-01T00:00:00.000Z"})
		}
	}
	return writeXML(w, list)
}

// An objectList is the answer to both versions of ListObjects. Nil fields are left out.
type objectList struct {
	XMLName                 xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ ListBucketResult"`
	Name, Prefix, Delimiter *xmlText
	EncodingType            string `xml:",omitempty"`
	MaxKeys                 int
	IsTruncated             bool

	Marker, NextMarker *xmlText // version 1

	KeyCount                                 *int // version 2
	StartAfter                               *xmlText
	ContinuationToken, NextContinuationToken string `xml:",omitempty"`

	Contents       []objectEntry
	CommonPrefixes []prefixEntry
}

type objectEntry struct {
	Key                *xmlText
	LastModified, ETag string
	Size               uint64
	StorageClass       string
}

type prefixEntry struct{ Prefix *xmlText }

// A listRequest is a call of ListObjects or ListObjectsV2.
type listRequest struct {
	version2                         bool
	bucket, prefix, delimiter, after string
	token, encoding                  string
	limit                            int
}

func parseListRequest(bucket string, query url.Values) (q listRequest, err error) {
	q = listRequest{bucket: bucket, prefix: query.Get("prefix"), delimiter: query.Get("delimiter"), encoding: query.Get("encoding-type")}
	switch query.Get("list-type") {
	case "", "1":
		q.after = query.Get("marker")
	case "2":
		q.version2, q.after, q.token = true, query.Get("start-after"), query.Get("continuation-token")
	default:
		return q, badRequest("list-type must be 1 or 2")
	}
	if q.encoding != "" && q.encoding != "url" {
		return q, badRequest("encoding-type must be url")
	}
	q.limit, err = parseLimit(query, "max-keys", 0, maxKeys)
	return q, err
}

func parseLimit(query url.Values, name string, least, most int) (int, error) {
	limit, err := strconv.Atoi(cmp.Or(query.Get(name), strconv.Itoa(most)))
	if err != nil || limit < least {
		return 0, badRequest("%s must be a whole number of at least %d", name, least)
	}
	return min(limit, most), nil
}

func (g *Gateway) listObjects(w *answer, r *http.Request, bucket string, query url.Values) error {
	q, err := parseListRequest(bucket, query)
	if err != nil {
		return err
	}
	page, err := g.listPage(r, q)
	for tries := 0; isOutage(err) && mayBeS5cmdSync(r, query); tries++ {
		if tries == 0 {
			g.log.Warn("a listing waits until it can be answered", "bucket", bucket, "error", err)
			_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Time{}) // the first write sets another
		}
		if !wait.For(r.Context(), listAgainAfter) {
			break
		}
		page, err = g.listPage(r, q)
	}
	if err != nil {
		return err
	}
	return writeXML(w, q.answer(page))
}

// mayBeS5cmdSync reports whether a listing looks like that of `s5cmd sync`, which takes any error for
// the end of the list, and with --delete then deletes the reader's other files. It has no timeout, so it can be made to wait.
// It does not give its name. It uses version 1 of Amazon's SDK for Go, and asks for all keys with no size of page.
func mayBeS5cmdSync(r *http.Request, query url.Values) bool {
	return strings.HasPrefix(r.UserAgent(), "aws-sdk-go/") && !query.Has("delimiter") && !query.Has("max-keys")
}

func (g *Gateway) listPage(r *http.Request, q listRequest) (page *client.Page, err error) {
	page, root := new(client.Page), q.bucket+"/"
	if q.limit > 0 {
		page, err = g.continueList(r, client.ListOptions{Prefix: root + q.prefix, After: root + q.after, Delimiter: q.delimiter, Recursive: q.delimiter == "", Limit: q.limit}, q.token)
	}
	if err == nil && len(page.Names) == 0 {
		err = g.requireBucketAt(r, q.bucket, page.Epoch)
	}
	return page, err
}

// requireBucketAt is requireBucket after an empty page of some epoch, or 0 if none was fetched.
// A bucket that has only appeared since must not be listed as empty.
func (g *Gateway) requireBucketAt(r *http.Request, bucket string, epoch client.Epoch) error {
	if err := g.requireBucket(r, bucket); err != nil || epoch == 0 {
		return err
	}
	now, err := g.source.Current(r.Context())
	if err == nil && now.Epoch != epoch {
		return fmt.Errorf("verdict %d arrived during the listing; ask again", now.Epoch)
	}
	return err
}

func (q listRequest) answer(page *client.Page) objectList {
	text := exactText
	if q.encoding == "url" {
		text = func(s string) *xmlText { return &xmlText{escape(s)} }
	}
	key := func(path string) *xmlText { return text(strings.TrimPrefix(path, q.bucket+"/")) }

	list := objectList{Name: exactText(strings.ToValidUTF8(q.bucket, "?")), Prefix: text(q.prefix), EncodingType: q.encoding, MaxKeys: q.limit, IsTruncated: page.Next != ""}
	if q.delimiter != "" {
		list.Delimiter = text(q.delimiter)
	}
	if q.version2 {
		list.KeyCount, list.ContinuationToken, list.NextContinuationToken = new(len(page.Names)), q.token, continuationToken(page)
		if q.after != "" {
			list.StartAfter = text(q.after)
		}
	} else {
		list.Marker = text(q.after)
		if list.IsTruncated {
			list.NextMarker = key(page.Next)
		}
	}
	for _, name := range page.Names {
		if name.IsFolder() {
			list.CommonPrefixes = append(list.CommonPrefixes, prefixEntry{key(name.Path)})
		} else {
			list.Contents = append(list.Contents, objectEntry{key(name.Path), lastModified(name).Format(s3Time), etag(name.ID), name.Size, "STANDARD"})
		}
	}
	return list
}

// continuationToken holds a page's epoch and last path, so that any gateway can go on from it.
func continuationToken(page *client.Page) string {
	if page.Next == "" {
		return ""
	}
	return base64.RawURLEncoding.EncodeToString(fmt.Appendf(nil, "%d:%s", page.Epoch, page.Next))
}

// continueList returns the page after a token, or the first if the token is empty.
func (g *Gateway) continueList(r *http.Request, o client.ListOptions, token string) (*client.Page, error) {
	if token == "" {
		return g.source.List(r.Context(), o)
	}
	decoded, notBase64 := base64.RawURLEncoding.DecodeString(token)
	number, after, _ := strings.Cut(string(decoded), ":")
	epoch, notNumber := strconv.ParseUint(number, 10, 64)
	if notBase64 != nil || notNumber != nil || !strings.HasPrefix(after, o.Prefix) {
		return nil, badRequest("the continuation token is not from this listing")
	}
	o.After = after
	page, err := g.source.List(r.Context(), o)
	if err == nil && page.Epoch < client.Epoch(epoch) {
		return nil, fmt.Errorf("the last page went by verdict %d, and this gateway has only reached %d", epoch, page.Epoch)
	}
	return page, err
}

// xmlText is the content of an element, already escaped.
type xmlText struct {
	Escaped string `xml:",innerxml"`
}

// exactText escapes a name without changing it. XML has no place for some bytes, and encoding/xml would
// replace them, which lists a file that does not exist. Here the client's parser fails instead,
// and the client can ask again with encoding-type=url.
func exactText(name string) *xmlText {
	var text strings.Builder
	for _, b := range []byte(name) {
		if b < ' ' || b == '&' || b == '<' || b == '>' {
			fmt.Fprintf(&text, "&#x%X;", b)
		} else {
			text.WriteByte(b)
		}
	}
	return &xmlText{text.String()}
}
