package gateway

import (
	"context"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/auditmesh/auditmesh/client"
)

// keptKeys is how many encrypted files a Decrypting remembers. A request needs its own only from its lookup until its first read.
const keptKeys = 16 * maxConnections

// Names are the paths that a gateway serves.
type Names interface {
	Lookup(ctx context.Context, path string) (*client.Name, error)
	List(ctx context.Context, o client.ListOptions) (*client.Page, error)
}

// Decrypting is the Source that serves encrypted files by path, as their plain bytes: those whose embargo has ended, and a member's.
// Such a file has an ID that is no item's, so /items/ never gives its plain bytes, and the cache never mixes the two.
type Decrypting struct {
	*Mesh
	byID *lru.Cache[client.ItemID, client.Name]
}

// NewDecrypting returns a Source that takes its paths from names, and all else from a mesh.
func NewDecrypting(m *Mesh, names Names) *Decrypting {
	byID, _ := lru.New[client.ItemID, client.Name](keptKeys) // only a size below 1 fails
	m.names = names
	return &Decrypting{Mesh: m, byID: byID}
}

// Lookup implements Source.
func (d *Decrypting) Lookup(ctx context.Context, path string) (*client.Name, error) {
	name, err := d.Mesh.Lookup(ctx, path)
	if err == nil && name.Encrypted != nil {
		d.byID.Add(name.ID, *name)
	}
	return name, err
}

// Open implements Source.
func (d *Decrypting) Open(ctx context.Context, id client.ItemID) (Item, error) {
	name, encrypted := d.byID.Get(id)
	if !encrypted {
		return d.Mesh.Open(ctx, id)
	}
	file, err := d.client.Decrypt(ctx, name)
	if err != nil {
		return nil, err
	}
	return file, nil
}
