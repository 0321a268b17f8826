// Package upload sends items to provider daemons, each with a signed permit.
package upload

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

const (
	// MaxAtOnce is how many uploads a provider takes at once.
	MaxAtOnce = 16
	// Header is the request header that carries the permit.
	Header = "Auditmesh-Upload"
	// CapacityHeader has the bytes that the provider offers, by the catalog.
	CapacityHeader = "Auditmesh-Capacity"
	// HoldsHeader says that the catalog lists copies at the provider.
	HoldsHeader = "Auditmesh-Holds"
	// permitVersion 2 has the layout of version 1, and only a daemon that can read a tagged charter takes it.
	permitVersion = 2
	// permitLife is how long after it is signed that an upload may begin. It
	// only keeps old uploads from being replayed, so it allows for bad clocks.
	permitLife = time.Hour
)

// ErrIncomplete means that the provider could not read the request, as when it tires of waiting for the rest.
var ErrIncomplete = errors.New("the upload did not arrive whole")

// ErrBusy means that the provider takes no upload just now, and may in a few seconds.
var ErrBusy = errors.New("the provider is busy")

// ErrOldDaemon means that the daemon cannot read the charter. It goes on serving, but would trust revoked keys and never prune.
var ErrOldDaemon = errors.New("its daemon is of an earlier release, and gets no copies until its operator upgrades it")

// ErrNoRoom means that the item does not fit on the provider's disk, or within its capacity.
var ErrNoRoom = errors.New("the provider has no room")

// Permit is a signed order to one provider to store one item. It names no
// mesh, because an archive places its first copies before it has a genesis.
type Permit struct {
	Expires   uint64 // Unix seconds
	Key       keys.SignKey
	Signature keys.Signature

	first bool // it is of version 1, from an archive that has not upgraded
}

// Digest returns what the sender signs.
func (p Permit) Digest(provider keys.SignKey, id mesh.ItemID, size uint64) mesh.Hash {
	var w wire.Writer
	w.Uint(size)
	w.Uint(p.Expires)
	return mesh.Sum("upload", provider[:], id[:], w.Buf)
}

// Encode returns the value of Header.
func (p Permit) Encode() string {
	var w wire.Writer
	if p.first {
		w.Uint(1)
	} else {
		w.Uint(permitVersion)
	}
	w.Uint(p.Expires)
	w.Fixed(p.Key[:])
	w.Fixed(p.Signature[:])
	return base64.StdEncoding.EncodeToString(w.Buf)
}

// DecodePermit is the inverse of Permit.Encode.
func DecodePermit(header string) (p Permit, err error) {
	data, err := base64.StdEncoding.DecodeString(header)
	if err != nil {
		return p, fmt.Errorf("upload permit: %w", err)
	}
	r := wire.NewReader("upload permit", data)
	p.first = r.VersionUpTo(permitVersion) == 1
	p.Expires = r.Uint()
	r.Fixed(p.Key[:])
	r.Fixed(p.Signature[:])
	return p, r.Close()
}

// Uploader copies items to provider daemons.
type Uploader struct {
	HTTP   *http.Client // from fetch.Fetcher.HTTPClient
	Secret *keys.Secret // the archive's, or an authorized client's
	Basis  Basis        // sent unless it is zero
	// Holds tells the provider that the catalog lists copies there. It then does not
	// take an empty folder, such as an unmounted disk leaves, for a new store.
	Holds bool
	// Capacity is what the catalog says that the provider offers, or 0 for no limit. The provider
	// refuses an upload that would take its store over that. Only it knows what released copies still take.
	Capacity uint64
}

// Permit returns a signed permit for one item at one provider.
func (u Uploader) Permit(provider keys.SignKey, id mesh.ItemID, size uint64) Permit {
	p := Permit{Expires: uint64(time.Now().Add(permitLife).Unix()), Key: u.Secret.Public().Sign}
	p.Signature = u.Secret.Sign(p.Digest(provider, id, size))
	return p
}

// Upload sends size bytes of data to the provider with the given address and
// key. It returns nil once the provider says that they hash to id and are on
// its disk. Any copy that it had is replaced, which repairs a damaged one.
func (u Uploader) Upload(ctx context.Context, url string, provider keys.SignKey, id mesh.ItemID, size uint64, data io.Reader) error {
	return Put(ctx, u.HTTP, url, u.Headers(provider, id, size), id, size, data)
}

// Headers returns what lets anyone upload one item to one provider, for an hour.
func (u Uploader) Headers(provider keys.SignKey, id mesh.ItemID, size uint64) http.Header {
	h := http.Header{}
	h.Set(Header, u.Permit(provider, id, size).Encode())
	if u.Basis != (Basis{}) {
		h.Set(BasisHeader, u.Basis.String())
	}
	if u.Capacity > 0 {
		h.Set(CapacityHeader, strconv.FormatUint(u.Capacity, 10))
	}
	if u.Holds {
		h.Set(HoldsHeader, "1")
	}
	return h
}

// Put is Upload for one who has no key, and was given the Headers.
func Put(ctx context.Context, client *http.Client, url string, headers http.Header, id mesh.ItemID, size uint64, data io.Reader) error {
	var body io.Reader = http.NoBody
	if size > 0 {
		body = io.LimitReader(data, int64(size))
	}
	put, err := http.NewRequestWithContext(ctx, http.MethodPut, strings.TrimSuffix(url, "/")+"/"+content.ItemPath(id), body)
	if err != nil {
		return err
	}
	maps.Copy(put.Header, headers)
	if put.ContentLength = int64(size); size > 64<<10 {
		put.Header.Set("Expect", "100-continue") // hear a refusal before sending it
	}
	resp, err := client.Do(put)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusNoContent {
		reason, _ := io.ReadAll(io.LimitReader(resp.Body, 300))
		if bytes.Contains(reason, []byte(wire.RefusalOfVersion2)) {
			return ErrOldDaemon
		}
		err := fmt.Errorf("provider refused item %v (status %d): %q", id, resp.StatusCode, bytes.TrimSpace(reason))
		switch resp.StatusCode {
		case http.StatusBadRequest, http.StatusRequestTimeout:
			return fmt.Errorf("%w: %w", ErrIncomplete, err)
		case http.StatusServiceUnavailable, http.StatusTooManyRequests:
			return fmt.Errorf("%w: %w", ErrBusy, err)
		case http.StatusInsufficientStorage:
			return fmt.Errorf("%w: %w", ErrNoRoom, err)
		}
		return err
	}
	return nil
}
