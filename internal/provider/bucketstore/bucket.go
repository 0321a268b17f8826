// Package bucketstore is the store in an S3 bucket.
package bucketstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/url"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/fault"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
)

// maxKeyBytes is S3's limit on an object's name.
const maxKeyBytes = 1024

const linksDir = "v1/links"

const (
	// abortWithin bounds how long tidying may delay a start or an upload.
	abortWithin   = 5 * time.Second
	longestUpload = 24 * time.Hour
)

// Config says where a bucket is.
type Config struct {
	// URL is ENDPOINT/BUCKET or ENDPOINT/BUCKET/PREFIX.
	URL string
	// Region may be empty, and is then asked of the server.
	Region string
	// AccessKey and SecretKey are empty for anonymous access. Temporary keys
	// come with a SessionToken.
	AccessKey, SecretKey, SessionToken string
	// CredentialsFile, if set, replaces those keys. It is in the format of AWS's tools, and
	// is read again as keys expire or change.
	CredentialsFile string
	// Copy makes hashing copy objects into the store. A bucket that is read
	// with no daemon needs this, since S3 has no links.
	Copy bool
}

// Bucket is a Store in S3. Data hashed in place has a small object under
// v1/links that holds its key.
type Bucket struct {
	s3           *minio.Core
	name, prefix string
	copy         bool
	noting       sync.Mutex // of an item's originals
}

// Open opens the store in a bucket that exists. If only its Health fails, it returns the store together with that error.
func Open(ctx context.Context, config Config) (*Bucket, error) {
	if err := mesh.CheckURL(config.URL); err != nil {
		return nil, fmt.Errorf("bucket: %w", err)
	}
	u, _ := url.Parse(config.URL)
	name, prefix, _ := strings.Cut(strings.Trim(u.Path, "/"), "/")
	if name == "" {
		return nil, fmt.Errorf("%q names no bucket; want https://HOST/BUCKET or https://HOST/BUCKET/PREFIX", config.URL)
	}
	if prefix != "" {
		prefix += "/"
	}
	transport, err := minio.DefaultTransport(u.Scheme == "https")
	if err != nil {
		return nil, fmt.Errorf("bucket: %w", err)
	}
	keys := credentials.NewStaticV4(config.AccessKey, config.SecretKey, config.SessionToken)
	if config.CredentialsFile != "" {
		keys = credentials.NewFileAWSCredentials(config.CredentialsFile, "")
	}
	s3, err := minio.NewCore(u.Host, &minio.Options{
		Creds:      keys,
		Transport:  patientTransport{newBucketTransport(transport)},
		Secure:     u.Scheme == "https",
		Region:     config.Region,
		MaxRetries: 3,
	})
	if err != nil {
		return nil, fmt.Errorf("bucket: %w", err)
	}
	b := &Bucket{s3: s3, name: name, prefix: prefix, copy: config.Copy}
	storage.SweepScratch(b)
	return b, b.Health(ctx)
}

// Health lists under the store's prefix, since the keys may allow nothing outside it.
func (b *Bucket) Health(ctx context.Context) error {
	if _, err := b.first(ctx, b.identityKey()); err != nil {
		return fmt.Errorf("bucket %s: %w", b.name, err)
	}
	return nil
}

func (b *Bucket) String() string { return b.s3.EndpointURL().Host + "/" + b.name + "/" + b.prefix }

func (b *Bucket) Used(ctx context.Context) (bool, error) {
	for _, dir := range []string{storage.ItemsDir, linksDir} {
		if o, err := b.first(ctx, b.prefix+dir+"/"); o.key != "" || err != nil {
			return err == nil, err
		}
	}
	return false, nil
}

func (b *Bucket) identityKey() string {
	return b.prefix + storage.ItemsDir + "/" + storage.IdentityFile
}

func (b *Bucket) Identity(ctx context.Context) (storage.Identity, error) {
	data, err := b.getSmall(ctx, unseen(b.identityKey()), storage.MaxIdentity)
	if fault.IsMissing(err) { // a gateway says 404 to everything while its backend restarts
		var listed object
		if listed, err = b.list(ctx, b.identityKey()); err == nil {
			data, err = b.getSmall(ctx, listed, storage.MaxIdentity)
		}
	}
	if err != nil {
		return storage.Identity{}, err
	}
	return storage.DecodeIdentity(b.identityKey(), data)
}

func (b *Bucket) Mark(ctx context.Context, i storage.Identity, replace bool) error {
	if _, err := b.list(ctx, b.identityKey()); !replace && !fault.IsMissing(err) {
		return err
	}
	return b.write(ctx, b.identityKey(), bytes.NewReader(i.Encode()), int64(len(i.Encode())))
}

// AbortUploads drops the parts that a killed process has left of the store's objects, which
// no listing of objects shows. It spares those that another process may still be sending.
func (b *Bucket) AbortUploads(ctx context.Context) error {
	return b.abortUploads(ctx, b.prefix+"v1/", func(begun time.Time) bool { return !begun.IsZero() && time.Since(begun) > longestUpload }) // some servers give no date
}

func (b *Bucket) abortUploads(ctx context.Context, under string, useless func(begun time.Time) bool) error {
	ctx, cancel := context.WithTimeout(ctx, abortWithin)
	defer cancel()
	var failures error
	for upload := range b.s3.ListIncompleteUploads(ctx, b.name, under, true) {
		if upload.Err == nil && b.owns(upload.Key) && useless(upload.Initiated) {
			upload.Err = b.s3.AbortMultipartUpload(ctx, b.name, upload.Key, upload.UploadID)
		}
		failures = cmp.Or(failures, upload.Err)
	}
	return failures
}

func (b *Bucket) owns(key string) bool {
	return slices.ContainsFunc([]string{storage.ItemsDir, storage.TreesDir, linksDir, storage.ScratchDir}, func(dir string) bool { return strings.HasPrefix(key, b.prefix+dir+"/") })
}

func (b *Bucket) Scratch() string { return os.TempDir() }

func (b *Bucket) linkKey(id mesh.ItemID) string { return b.prefix + content.Path("links", id) }

func (b *Bucket) OpenTree(ctx context.Context, id mesh.ItemID) (io.ReadCloser, error) {
	body, _, _, err := b.s3.GetObject(ctx, b.name, b.prefix+content.TreePath(id), minio.GetObjectOptions{})
	return body, err
}

// A describer finds out about an object before it is read.
type describer func(ctx context.Context, key string) (object, error)

func takeOnTrust(_ context.Context, key string) (object, error) { return unseen(key), nil }

func (b *Bucket) Open(ctx context.Context, id mesh.ItemID, r content.Range) (content.Item, func(), error) {
	return b.openBy(ctx, id, r, b.head, takeOnTrust)
}

func (b *Bucket) OpenProven(ctx context.Context, id mesh.ItemID, r content.Range) (content.Item, func(), error) {
	return b.openBy(ctx, id, r, b.list, b.list)
}

func (b *Bucket) Describe(ctx context.Context, id mesh.ItemID) (storage.Original, error) {
	data, err := b.findData(ctx, id, b.list, b.list)
	return data.original(), err
}

// findData returns the store's own object for an item, or else the one that its link names.
func (b *Bucket) findData(ctx context.Context, id mesh.ItemID, ofData, ofLink describer) (object, error) {
	data, err := ofData(ctx, b.prefix+content.ItemPath(id))
	if fault.IsMissing(err) {
		var key string
		if key, err = b.readLink(ctx, id, ofLink); err == nil {
			data, err = ofData(ctx, key)
		}
	}
	return data, err
}

// openBy opens an item with one describer for its data, and one for its link and tree file.
func (b *Bucket) openBy(ctx context.Context, id mesh.ItemID, r content.Range, ofData, ofOthers describer) (content.Item, func(), error) {
	data, err := b.findData(ctx, id, ofData, ofOthers)
	if err != nil {
		return content.Item{}, nil, err
	}
	return b.openData(ctx, id, data, uint64(data.size), r, ofOthers)
}

func (b *Bucket) OpenAs(ctx context.Context, id mesh.ItemID, size uint64, r content.Range) (content.Item, func(), error) {
	data, err := b.findData(ctx, id, b.head, takeOnTrust)
	if err != nil {
		return content.Item{}, nil, err
	}
	return b.openData(ctx, id, data, size, r, takeOnTrust)
}

// openData opens an object as an item of a size.
func (b *Bucket) openData(ctx context.Context, id mesh.ItemID, data object, size uint64, r content.Range, ofTree describer) (_ content.Item, _ func(), err error) {
	var tree object
	if content.TreeSize(size) > 0 {
		if tree, err = ofTree(ctx, b.prefix+content.TreePath(id)); err != nil {
			return content.Item{}, nil, err
		}
	}
	reads := &objectReads{ctx: ctx, bucket: b}
	item, err := content.Remote(size, r, content.CheckingHeader(reads.ranges(tree), size), reads.asFarAsItGoes(data))
	if err != nil {
		reads.release()
		return content.Item{}, nil, err
	}
	return item, reads.release, nil
}

func (b *Bucket) readLink(ctx context.Context, id mesh.ItemID, describe describer) (string, error) {
	link, err := describe(ctx, b.linkKey(id))
	if err != nil {
		return "", err
	}
	key, err := b.getSmall(ctx, link, maxKeyBytes)
	return string(key), err
}

// objectReads makes ranged requests, with one body open at a time.
type objectReads struct {
	ctx    context.Context
	bucket *Bucket
	body   io.ReadCloser
}

func (o *objectReads) ranges(of object) content.Opener {
	return func(offset, length uint64) (_ io.Reader, err error) {
		o.release()
		o.body, err = o.bucket.get(o.ctx, of, int64(offset), int64(length))
		return o.body, err
	}
}

// asFarAsItGoes is ranges for an object that may be too short, which shows only after its last byte.
func (o *objectReads) asFarAsItGoes(of object) content.Opener {
	return func(offset, length uint64) (io.Reader, error) {
		size := uint64(of.size)
		if offset >= size || offset+length <= size {
			return o.ranges(of)(offset, length)
		}
		body, err := o.ranges(of)(offset, size-offset)
		return io.MultiReader(body, failingReader{of.tooShort()}), err
	}
}

type failingReader struct{ err error }

func (f failingReader) Read([]byte) (int, error) { return 0, f.err }

func (o *objectReads) release() {
	if o.body != nil {
		_ = o.body.Close()
		o.body = nil
	}
}

func (b *Bucket) Install(ctx context.Context, path string, file *os.File, size uint64) error {
	return b.write(ctx, b.prefix+path, file, int64(size))
}

// Existing takes the prefix "*" for the whole bucket.
func (b *Bucket) Existing(ctx context.Context, under string) iter.Seq2[storage.Original, error] {
	if under == "*" {
		under = ""
	}
	return func(yield func(storage.Original, error) bool) {
		for object := range b.s3.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: under, Recursive: true}) {
			if isFolder := strings.HasSuffix(object.Key, "/") && object.Size == 0; isFolder || b.owns(object.Key) || object.Err == nil && !isUnder(object.Key, under) {
				continue
			}
			if !yield(listedObject(object).original(), object.Err) {
				return
			}
		}
	}
}

// isUnder reports whether a key that begins with a prefix is meant by it. One that does not end
// in a separator is a whole name, so that "films" does not publish "films-private/".
func isUnder(key, prefix string) bool {
	rest := strings.TrimPrefix(key, prefix)
	return prefix == "" || rest == "" || rest[0] == '/' || strings.ContainsAny(prefix[len(prefix)-1:], "/-_.")
}

func (b *Bucket) Read(ctx context.Context, o storage.Original) (io.ReadCloser, error) {
	body, err := b.getWhole(ctx, object{key: o.Name, size: int64(o.Size), etag: o.Etag, listed: true})
	if err != nil || o.Etag != "" {
		return body, err
	}
	return unchangedObject{body, func() error { // without an ETag, only a listing shows a change
		if now, err := b.list(ctx, o.Name); err != nil || now.original() == o {
			return err
		}
		return storage.ErrChanged
	}}, nil
}

// unchangedObject makes a check when it is closed.
type unchangedObject struct {
	io.ReadCloser
	check func() error
}

func (u unchangedObject) Close() error { return errors.Join(u.ReadCloser.Close(), u.check()) }

func (b *Bucket) Usage(ctx context.Context) (total uint64, err error) {
	for _, dir := range []string{storage.ItemsDir, storage.TreesDir} {
		for o := range b.s3.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.prefix + dir + "/", Recursive: true}) {
			if o.Err != nil {
				return 0, fault.Unavailable("cannot list %s: %v", dir, o.Err)
			}
			if o.Key != b.identityKey() {
				total += uint64(o.Size)
			}
		}
	}
	return total, ctx.Err()
}

func (b *Bucket) OwnSize(ctx context.Context, id mesh.ItemID) uint64 {
	o, err := b.list(ctx, b.prefix+content.ItemPath(id))
	if err != nil {
		return 0
	}
	return uint64(o.size)
}

func (b *Bucket) Fan(ctx context.Context, first byte) ([]mesh.ItemID, error) {
	own, err := b.itemsBeside(ctx, b.prefix+content.ItemPath(mesh.ItemID{first}))
	if err != nil {
		return nil, err
	}
	links, err := b.itemsBeside(ctx, b.linkKey(mesh.ItemID{first}))
	return append(own, links...), err
}

// Linked leaves out an item that the bucket has an object of its own for, since that is served first.
func (b *Bucket) Linked(ctx context.Context, ids []mesh.ItemID) ([]mesh.ItemID, error) {
	links, err := b.itemsBeside(ctx, b.linkKey(ids[0]))
	links = slices.DeleteFunc(links, func(id mesh.ItemID) bool { return !slices.Contains(ids, id) })
	if err != nil || len(links) == 0 {
		return nil, err
	}
	own, err := b.itemsBeside(ctx, b.prefix+content.ItemPath(ids[0]))
	return slices.DeleteFunc(links, func(id mesh.ItemID) bool { return slices.Contains(own, id) }), err
}

// itemsBeside lists the items in a key's folder.
func (b *Bucket) itemsBeside(ctx context.Context, key string) (ids []mesh.ItemID, _ error) {
	dir, _ := path.Split(key)
	for o := range b.s3.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: dir, Recursive: true}) {
		if o.Err != nil {
			return nil, fault.Unavailable("cannot list %s: %v", dir, o.Err)
		}
		if id, err := mesh.ParseItemID(path.Base(o.Key)); err == nil {
			ids = append(ids, id)
		}
	}
	return ids, ctx.Err()
}

// AcceptLoss records that the bucket, as it is, takes the place of the store that was there.
func (b *Bucket) AcceptLoss(ctx context.Context) error {
	accepted, _ := b.Identity(ctx) // one that cannot be read is replaced
	accepted = cmp.Or(accepted, storage.NewIdentity(false))
	accepted.Accepted = true
	return b.Mark(ctx, accepted, true)
}
