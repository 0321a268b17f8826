package bucketstore

import (
	"bytes"
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/provider/fault"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
)

// Whatever stands before a bucket may answer in its place, with any status, and with an
// ETag and a length of its own. S3 itself sends errors inside a 200. Only a listing has a
// form that no such page has, so it decides what the bucket holds, and other answers
// count as proof only where they agree with it.

const (
	// maxDocument is several times a listing of 1,000 of the longest keys.
	maxDocument = 16 << 20
	// inPartsFrom is the size from which the S3 client uploads an object in parts.
	inPartsFrom = 16<<20 + 1
	// unknownSize is that of an object which nothing has described yet.
	unknownSize = -1
)

// expectedRoot returns the root element of the XML that answers a request, if that answer is
// relied on. Servers differ in the roots of other documents.
func expectedRoot(r *http.Request) string {
	switch query := r.URL.Query(); {
	case r.Method == http.MethodGet && query.Has("list-type"):
		return "ListBucketResult"
	case r.Method == http.MethodPost && query.Has("uploadId"):
		return "CompleteMultipartUploadResult"
	}
	return ""
}

// checkDocument returns an error if a success is not the document that was asked for.
// The S3 client would take any other XML for an empty one.
func checkDocument(r *http.Request, resp *http.Response) error {
	root := expectedRoot(r)
	if root == "" || resp.StatusCode != http.StatusOK {
		return nil
	}
	body, err := buffer(resp, maxDocument)
	if err != nil {
		return err
	}
	var document struct{ XMLName xml.Name }
	if err := xml.Unmarshal(body, &document); err != nil || document.XMLName.Local != root {
		return fault.Unavailable("the bucket's answer is no %s: %.200q", root, body)
	}
	return nil
}

// buffer reads an answer's body into memory, and leaves it there to be read again.
func buffer(resp *http.Response, limit int64) ([]byte, error) {
	defer resp.Body.Close()
	body, err := io.ReadAll(io.LimitReader(resp.Body, limit))
	resp.Body = io.NopCloser(bytes.NewReader(body))
	return body, err
}

// object is what is known of an object.
type object struct {
	key  string
	size int64
	etag string // may be empty
	// listed means that a listing has just shown it, so no answer may call it missing.
	listed bool
	// modified and class are known only from a listing.
	modified time.Time
	class    string
}

func listedObject(o minio.ObjectInfo) object {
	return object{key: o.Key, size: o.Size, etag: o.ETag, listed: true, modified: o.LastModified, class: o.StorageClass}
}

// original describes a listed object. Its stamp has the time, since some servers list no ETags.
func (o object) original() storage.Original {
	return storage.Original{
		Name: o.key, Size: uint64(o.size), Etag: o.etag, Stamp: fmt.Sprint(o.etag, " ", o.modified.UnixNano()),
		MayBeOffline: o.class != "" && o.class != "STANDARD",
	}
}

func unseen(key string) object { return object{key: key, size: unknownSize} }

// agrees reports whether two descriptions may be of one object.
func (o object) agrees(other object) bool {
	bare := func(etag string) string { return strings.Trim(strings.TrimPrefix(etag, "W/"), `"`) }
	return (o.size == other.size || o.size == unknownSize || other.size == unknownSize) &&
		(bare(o.etag) == bare(other.etag) || o.etag == "" || other.etag == "")
}

func missingObject(key string) error { return &fs.PathError{Op: "get", Path: key, Err: fs.ErrNotExist} }

func (o object) tooShort() error {
	return fmt.Errorf("%s is too short: %w", o.key, content.ErrMismatch)
}

// explain gives a missing object the error of a missing file.
func (o object) explain(err error) error {
	answer := minio.ToErrorResponse(err)
	switch code := answer.Code; {
	case answer.StatusCode == http.StatusForbidden: // as for an object in an archive class
		return fault.Unreadable(err)
	case code != minio.NoSuchKey && code != "InvalidRange":
		return err
	case o.listed:
		return fault.Unavailable("the bucket lists %s, and yet answers %s", o.key, code)
	case code == minio.NoSuchKey:
		return missingObject(o.key)
	}
	return o.tooShort()
}

// first returns the object with the least key that starts with prefix. If none does, its key is empty.
func (b *Bucket) first(ctx context.Context, prefix string) (object, error) {
	for o := range b.s3.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: prefix, Recursive: true, MaxKeys: 1}) {
		if o.Err != nil {
			return object{}, fault.Unavailable("cannot list %s: %v", prefix, o.Err)
		}
		return listedObject(o), nil
	}
	return object{}, ctx.Err()
}

// list describes an object by a listing.
func (b *Bucket) list(ctx context.Context, key string) (object, error) {
	o, err := b.first(ctx, key)
	if err == nil && o.key != key {
		err = missingObject(key)
	}
	return o, err
}

// head describes an object by a cheaper request, which proves nothing.
func (b *Bucket) head(ctx context.Context, key string) (object, error) {
	info, err := b.s3.StatObject(ctx, b.name, key, minio.StatObjectOptions{})
	if err == nil && info.Size < 0 { // HEAD may leave the length out
		return b.list(ctx, key)
	}
	return object{key: key, size: info.Size}, unseen(key).explain(err)
}

// write returns nil once a listing, or else a read, shows the object that was written.
func (b *Bucket) write(ctx context.Context, key string, data io.ReaderAt, size int64) error {
	var info minio.UploadInfo
	var throttled bool
	var err error
	whileThrottled(ctx, func() bool {
		// A bucket with Object Lock takes no upload without a checksum.
		// With a streaming signature an empty one would have no Content-Length, which some servers refuse.
		options := minio.PutObjectOptions{SendContentMd5: true, DisableContentSha256: size == 0}
		info, err = b.s3.Client.PutObject(ctx, b.name, key, io.NewSectionReader(data, 0, size), size, options)
		answer := minio.ToErrorResponse(err)
		throttled = isThrottling(answer.StatusCode, answer.Code)
		return throttled
	})
	if throttled {
		return fault.Unavailable("the bucket is still busy: %v", err)
	} else if err != nil {
		return err
	}
	// The ETag tells it from an earlier copy. Servers disagree on that of an upload in parts,
	// but checkDocument has seen such an upload completed.
	written := object{size: size}
	if size < inPartsFrom {
		written.etag = cmp.Or(info.ETag, "none")
	}
	stored, err := b.list(ctx, key)
	if err != nil || !stored.agrees(written) {
		return fault.Unavailable("the bucket took %s, and its listing does not show that (%v)", key, err)
	}
	if size >= inPartsFrom {
		_ = b.abortUploads(ctx, key, func(time.Time) bool { return true }) // of earlier tries; a later start sweeps them too
	} else if stored.etag == "" {
		return b.readBack(ctx, stored, data)
	}
	return nil
}

// readBack returns nil if a listed object has the bytes of data.
func (b *Bucket) readBack(ctx context.Context, stored object, data io.ReaderAt) error {
	id, err := content.Hash(io.NewSectionReader(data, 0, stored.size), uint64(stored.size), nil)
	if err == nil {
		err = storage.Verify(ctx, b, id, stored.original())
	}
	if err != nil {
		return fault.Unavailable("the bucket took %s, and does not give it back: %v", stored.key, err)
	}
	return nil
}

// request asks for bytes of an object, or with a length of 0 for all. It returns the answer's
// description of the object, and a body that starts at offset and may stop short.
func (b *Bucket) request(ctx context.Context, o object, offset, length int64) (_ io.ReadCloser, seen object, err error) {
	var options minio.GetObjectOptions
	if length > 0 {
		options.Set("Range", fmt.Sprintf("bytes=%d-%d", offset, offset+length-1))
	}
	body, info, header, err := b.s3.GetObject(ctx, b.name, o.key, options)
	if err != nil {
		return nil, o, o.explain(err)
	}
	var start, last int64
	seen = object{key: o.key, size: info.Size, etag: info.ETag, listed: o.listed}
	if stated := header.Get("Content-Range"); stated != "" {
		seen.size = unknownSize // the total may be "*"
		if fields, _ := fmt.Sscanf(stated, "bytes %d-%d/%d", &start, &last, &seen.size); fields < 2 || start < 0 || start > offset {
			err = fault.Unavailable("the bucket sent the range %.50q of %s, and was asked for byte %d", stated, o.key, offset)
		}
	}
	switch {
	case err != nil:
	case !o.agrees(seen):
		err = fault.Unavailable("%s has changed, or the answer is some other page", o.key)
	case seen.size != unknownSize && offset+length > seen.size:
		err = o.tooShort()
	default:
		if _, err = io.CopyN(io.Discard, body, offset-start); err != nil { // a server may ignore the range
			err = fault.Unavailable("reading %s: %v", o.key, err)
		}
	}
	if err != nil {
		return nil, o, errors.Join(err, body.Close())
	}
	return body, seen, nil
}

// getSmall returns the first limit bytes of an object.
func (b *Bucket) getSmall(ctx context.Context, o object, limit int64) ([]byte, error) {
	body, _, err := b.request(ctx, o, 0, 0)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(io.LimitReader(body, limit))
}

// get reads a range of an object. If an answer stalls or stops short, it asks for the rest.
func (b *Bucket) get(ctx context.Context, o object, offset, length int64) (io.ReadCloser, error) {
	if o.size != unknownSize && offset+length > o.size {
		return nil, o.tooShort()
	}
	body, seen, err := b.request(ctx, o, offset, length)
	if err != nil {
		return nil, err
	}
	o.etag = cmp.Or(o.etag, seen.etag)
	return b.resuming(ctx, o, body, offset, length), nil
}

// getWhole reads a listed object to the end of the bucket's answer. That may lie
// past the listed size, as when the server unpacks the object on the way.
func (b *Bucket) getWhole(ctx context.Context, o object) (io.ReadCloser, error) {
	answer, seen, err := b.request(ctx, o, 0, 0)
	if err != nil {
		return nil, err
	}
	o.etag = cmp.Or(o.etag, seen.etag)
	body := b.resuming(ctx, o, answer, 0, o.size)
	body.toEnd = true
	return body, nil
}

// resuming reads a range of an object from answer, and asks for the rest if that stops short.
func (b *Bucket) resuming(ctx context.Context, o object, answer io.ReadCloser, offset, length int64) *objectBody {
	return &objectBody{ReadCloser: answer, left: length, rest: func(left int64) (io.ReadCloser, error) {
		body, _, err := b.request(ctx, o, offset+length-left, left)
		return body, err
	}}
}

type objectBody struct {
	io.ReadCloser
	left  int64
	toEnd bool // whatever follows the range is read too
	rest  func(left int64) (io.ReadCloser, error)
}

// Read gives up when a second answer in a row brings nothing.
func (o *objectBody) Read(p []byte) (int, error) {
	if o.left == 0 && o.toEnd {
		return o.ReadCloser.Read(p)
	} else if o.left == 0 {
		return 0, io.EOF
	}
	p = p[:min(int64(len(p)), o.left)]
	n, err := o.ReadCloser.Read(p)
	if n == 0 && err != nil {
		var rest io.ReadCloser
		if rest, err = o.rest(o.left); err == nil {
			_ = o.Close()
			o.ReadCloser = rest
			n, err = rest.Read(p)
		}
	}
	if o.left -= int64(n); n == 0 && err != nil {
		return 0, fault.Unavailable("the bucket's answer stopped short: %v", err)
	}
	return n, nil
}
