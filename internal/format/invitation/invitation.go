// Package invitation is the format of the text with which a volunteer joins a mesh.
//
// An invitation holds a secret key of its own, which is never sent. A newcomer signs its provider
// key with it, and sends that signature in a [Pass]. So whoever sees a pass cannot join with it.
package invitation

import (
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

const (
	// Prefix begins the text of an invitation.
	Prefix       = "am1_"
	checksumSize = 4
	lastSecond   = 1 << 37 // in the year 6325
)

// An Invitation is all that a volunteer needs to find a mesh, trust it and ask to join.
type Invitation struct {
	// Reception is the URL that takes requests.
	Reception string
	// Mesh is the fingerprint of the genesis.
	Mesh    mesh.Hash
	Expires time.Time

	seed      [16]byte
	byArchive keys.Signature
}

// Issue makes an invitation. It admits nobody until the catalog lists its key.
func Issue(archive *keys.Secret, meshID mesh.Hash, reception string, expires time.Time) *Invitation {
	inv := &Invitation{Reception: reception, Mesh: meshID, Expires: time.Unix(expires.Unix(), 0)}
	_, _ = rand.Read(inv.seed[:]) // it never fails
	inv.byArchive = archive.Sign(issueDigest(inv.Key(), inv.Expires))
	return inv
}

func (inv *Invitation) secret() *keys.Secret {
	return keys.FromSeed(mesh.Sum("invitation/seed", inv.seed[:]))
}

// Key returns the invitation's public key.
func (inv *Invitation) Key() keys.SignKey { return inv.secret().Public().Sign }

func issueDigest(key keys.SignKey, expires time.Time) mesh.Hash {
	var w wire.Writer
	w.Uint(uint64(expires.Unix()))
	return mesh.Sum("invitation/issue", key[:], w.Buf)
}

// Text returns the invitation as one word. It is a secret.
func (inv *Invitation) Text() string {
	var w wire.Writer
	w.Text(inv.Reception)
	w.Fixed(inv.Mesh[:])
	w.Uint(uint64(inv.Expires.Unix()))
	w.Fixed(inv.seed[:])
	w.Fixed(inv.byArchive[:])
	sum := mesh.Sum("invitation/text", w.Buf)
	w.Fixed(sum[:checksumSize])
	return Prefix + base64.RawURLEncoding.EncodeToString(w.Buf)
}

// Parse is the inverse of Text. It ignores white space, which mail programs add to long lines.
func Parse(text string) (*Invitation, error) {
	text = strings.Join(strings.Fields(text), "")
	if !strings.HasPrefix(text, Prefix) {
		return nil, fmt.Errorf("an invitation begins with %s", Prefix)
	}
	inv := readStart(text)
	if inv.Text() != text {
		return nil, errors.New("the invitation is cut short or mistyped; copy all of it again")
	}
	return inv, mesh.CheckURL(inv.Reception)
}

// Begins reports whether a text begins with a whole invitation.
func Begins(text string) bool {
	text = strings.Join(strings.Fields(text), "")
	return strings.HasPrefix(text, readStart(text).Text())
}

// readStart reads the fields at the start of a text. A comparison with their own Text finds any damage.
func readStart(text string) *Invitation {
	data, _ := base64.RawURLEncoding.DecodeString(strings.TrimPrefix(text, Prefix)) // it gives all that comes before a fault
	r := wire.NewReader("invitation", data)
	inv := &Invitation{Reception: r.Text(mesh.MaxAddress)}
	r.Fixed(inv.Mesh[:])
	inv.Expires = time.Unix(int64(r.UintUpTo(lastSecond)), 0)
	r.Fixed(inv.seed[:])
	r.Fixed(inv.byArchive[:])
	return inv
}

// Pass returns the proof that the holder of the invitation wants a provider key to join.
func (inv *Invitation) Pass(provider keys.SignKey) []byte {
	secret := inv.secret()
	key, signature := secret.Public().Sign, secret.Sign(mesh.Sum("invitation/pass", provider[:]))
	var w wire.Writer
	w.Fixed(key[:])
	w.Uint(uint64(inv.Expires.Unix()))
	w.Fixed(inv.byArchive[:])
	w.Fixed(signature[:])
	return w.Buf
}

// A Pass names the invitation whose holder has signed a provider's key.
type Pass struct {
	Invitation keys.SignKey

	expires   time.Time
	byArchive keys.Signature
}

// OpenPass checks that a pass was made for a provider. It does not check who issued the invitation.
func OpenPass(pass []byte, provider keys.SignKey) (p Pass, err error) {
	var signature keys.Signature
	r := wire.NewReader("invitation's pass", pass)
	r.Fixed(p.Invitation[:])
	p.expires = time.Unix(int64(r.UintUpTo(lastSecond)), 0)
	r.Fixed(p.byArchive[:])
	r.Fixed(signature[:])
	if err := r.Close(); err != nil {
		return Pass{}, err
	}
	if !p.Invitation.Verify(mesh.Sum("invitation/pass", provider[:]), signature) {
		return Pass{}, errors.New("the invitation's pass was made for another key")
	}
	return p, nil
}

// IssuedBy reports whether an archive's key signed the invitation.
func (p Pass) IssuedBy(archive keys.SignKey) bool {
	return archive.Verify(issueDigest(p.Invitation, p.expires), p.byArchive)
}
