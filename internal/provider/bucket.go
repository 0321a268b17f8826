package provider

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"net/url"
	"os"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// maxKeyBytes is S3's limit on an object's name.
const maxKeyBytes = 1024

// BucketConfig says where a bucket is.
type BucketConfig struct {
	// URL is ENDPOINT/BUCKET or ENDPOINT/BUCKET/PREFIX.
	URL string
	// Region may be empty, and is then asked of the server.
	Region string
	// AccessKey and SecretKey are empty for anonymous access. Temporary keys
	// come with a SessionToken.
	AccessKey, SecretKey, SessionToken string
	// Copy makes Hash copy objects into the store. A bucket that is read
	// with no daemon needs this, since S3 has no links.
	Copy bool
}

// Bucket is a Store in S3. Data hashed in place has a small object under
// v1/links that holds its key.
type Bucket struct {
	s3           *minio.Core
	name, prefix string
	copy         bool
}

// OpenBucket opens the store in a bucket that exists.
func OpenBucket(ctx context.Context, config BucketConfig) (*Bucket, error) {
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
	s3, err := minio.NewCore(u.Host, &minio.Options{
		Creds:      credentials.NewStaticV4(config.AccessKey, config.SecretKey, config.SessionToken),
		Transport:  newBucketTransport(transport),
		Secure:     u.Scheme == "https",
		Region:     config.Region,
		MaxRetries: 3,
	})
	if err != nil {
		return nil, fmt.Errorf("bucket: %w", err)
	}
	b := &Bucket{s3, name, prefix, config.Copy}
	sweepScratch(b)
	return b, b.health(ctx)
}

func (b *Bucket) health(ctx context.Context) error {
	exists, err := b.s3.BucketExists(ctx, b.name)
	if err == nil && !exists {
		err = fs.ErrNotExist
	}
	if err != nil {
		return fmt.Errorf("bucket %s: %w", b.name, err)
	}
	return nil
}

// firstKey returns the least key that starts with prefix, or "" if none does.
func (b *Bucket) firstKey(ctx context.Context, prefix string) (string, error) {
	for object := range b.s3.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: prefix, Recursive: true, MaxKeys: 1}) {
		return object.Key, object.Err
	}
	return "", ctx.Err()
}

func (b *Bucket) used(ctx context.Context) (bool, error) {
	key, err := b.firstKey(ctx, b.prefix+"v1/")
	return key != "", err
}

// explainAbsence returns err, from opening an item, unless it calls an object
// missing and a listing does not agree. A gateway says 404 to everything while
// its backend restarts.
func (b *Bucket) explainAbsence(ctx context.Context, id mesh.ItemID, err error) error {
	absent, ok := errors.AsType[*fs.PathError](err)
	if !ok {
		return err
	}
	keys := []string{absent.Path}
	if absent.Path == b.linkKey(id) { // it was asked for because the item's own object was said to be missing
		keys = append(keys, b.prefix+content.ItemPath(id))
	}
	for _, key := range keys {
		if first, err := b.firstKey(ctx, key); err != nil || first == key {
			return unavailable("the bucket calls %s missing, and its listing does not confirm that (%v)", key, err)
		}
	}
	return err
}

func (b *Bucket) scratch() string { return os.TempDir() }

func (b *Bucket) linkKey(id mesh.ItemID) string { return b.prefix + content.Path("links", id) }

// asFileError gives a missing object the error of a missing file.
func asFileError(key string, err error) error {
	switch minio.ToErrorResponse(err).Code {
	case minio.NoSuchKey:
		return &fs.PathError{Op: "get", Path: key, Err: fs.ErrNotExist}
	case "InvalidRange":
		return fmt.Errorf("%s is too short: %w", key, content.ErrMismatch)
	}
	return err
}

func (b *Bucket) size(ctx context.Context, key string) (uint64, error) {
	info, err := b.s3.StatObject(ctx, b.name, key, minio.StatObjectOptions{})
	return uint64(info.Size), asFileError(key, err)
}

func (b *Bucket) has(ctx context.Context, path string, size uint64) bool {
	got, err := b.size(ctx, b.prefix+path)
	return err == nil && got == size
}

func (b *Bucket) openTree(ctx context.Context, id mesh.ItemID) (io.ReadCloser, error) {
	body, _, _, err := b.s3.GetObject(ctx, b.name, b.prefix+content.TreePath(id), minio.GetObjectOptions{})
	return body, err
}

// locate returns the key and size of the object that holds an item.
func (b *Bucket) locate(ctx context.Context, id mesh.ItemID) (key string, size uint64, err error) {
	key = b.prefix + content.ItemPath(id)
	if size, err = b.size(ctx, key); !isMissing(err) {
		return key, size, err
	}
	if key, err = b.readLink(ctx, id); err != nil {
		return "", 0, err
	}
	size, err = b.size(ctx, key)
	return key, size, err
}

func (b *Bucket) readLink(ctx context.Context, id mesh.ItemID) (string, error) {
	body, _, _, err := b.s3.GetObject(ctx, b.name, b.linkKey(id), minio.GetObjectOptions{})
	if err != nil {
		return "", asFileError(b.linkKey(id), err)
	}
	defer body.Close()
	key, err := io.ReadAll(io.LimitReader(body, maxKeyBytes))
	return string(key), err
}

func (b *Bucket) open(ctx context.Context, id mesh.ItemID, r content.Range) (content.Item, func(), error) {
	key, size, err := b.locate(ctx, id)
	if err != nil {
		return content.Item{}, nil, b.explainAbsence(ctx, id, err)
	}
	reads := &objectReads{ctx: ctx, bucket: b}
	item, err := content.Remote(size, r, reads.ranges(b.prefix+content.TreePath(id)), reads.ranges(key))
	if err != nil {
		reads.release()
		return content.Item{}, nil, b.explainAbsence(ctx, id, err)
	}
	return item, reads.release, nil
}

// objectReads makes ranged requests, with one body open at a time.
type objectReads struct {
	ctx    context.Context
	bucket *Bucket
	body   io.ReadCloser
}

func (o *objectReads) ranges(key string) content.Opener {
	return func(offset, length uint64) (_ io.Reader, err error) {
		o.release()
		var options minio.GetObjectOptions
		if length > 0 {
			options.Set("Range", fmt.Sprintf("bytes=%d-%d", offset, offset+length-1))
		}
		o.body, _, _, err = o.bucket.s3.GetObject(o.ctx, o.bucket.name, key, options)
		return o.body, asFileError(key, err)
	}
}

func (o *objectReads) release() {
	if o.body != nil {
		_ = o.body.Close()
		o.body = nil
	}
}

func (b *Bucket) install(ctx context.Context, path string, file *os.File, size uint64) error {
	return b.write(ctx, b.prefix+path, io.NewSectionReader(file, 0, int64(size)), int64(size))
}

func (b *Bucket) write(ctx context.Context, key string, data io.Reader, size int64) error {
	_, err := b.s3.Client.PutObject(ctx, b.name, key, data, size, minio.PutObjectOptions{})
	return err
}

func (b *Bucket) link(ctx context.Context, id mesh.ItemID, o original) error {
	if !b.copy {
		if key, _ := b.readLink(ctx, id); key == o.name {
			return nil
		}
		return b.write(ctx, b.linkKey(id), strings.NewReader(o.name), int64(len(o.name)))
	}
	if b.has(ctx, content.ItemPath(id), o.size) {
		return nil
	}
	// A copy on the server's side would be cheaper, but could not be verified,
	// and servers disagree on the ETags that guard it.
	data, err := b.read(ctx, o)
	if err != nil {
		return err
	}
	defer data.Close()
	return Put(ctx, b, id, o.size, data)
}

func (b *Bucket) existing(ctx context.Context, under string) iter.Seq2[original, error] {
	return func(yield func(original, error) bool) {
		for object := range b.s3.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: under, Recursive: true}) {
			own := slices.ContainsFunc([]string{"v1/items/", "v1/trees/", "v1/links/"}, func(kind string) bool {
				return strings.HasPrefix(object.Key, b.prefix+kind)
			})
			if isFolder := strings.HasSuffix(object.Key, "/") && object.Size == 0; own || isFolder {
				continue
			}
			if !yield(original{object.Key, uint64(object.Size), object.ETag}, object.Err) {
				return
			}
		}
	}
}

func (b *Bucket) read(ctx context.Context, o original) (io.ReadCloser, error) {
	var options minio.GetObjectOptions
	if err := options.SetMatchETag(o.stamp); err != nil {
		return nil, err
	}
	body, _, _, err := b.s3.GetObject(ctx, b.name, o.name, options)
	return body, err
}
