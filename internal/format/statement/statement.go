// Package statement has the two messages by which auditors learn which copies a daemon does not serve.
//
// The daemon sends each auditor a Notice. The auditor then asks the provider's listed address for the
// Statement. So a forgotten machine that still has the provider's key cannot speak for the listed one.
package statement

import (
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"net/url"
	"strconv"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

const (
	// Path is where a daemon gives its statement, by GET, and where an auditor takes a notice, by POST.
	Path = "v1/unserved"
	// MaxParts bounds the parts of a statement, and MaxBytes its encoding.
	MaxParts = 64
	MaxBytes = 64 << 10
	// MaxNoticeBytes bounds the encoding of a notice.
	MaxNoticeBytes = 128

	version = 1
)

// ErrUnsigned means that a message lacks its provider's signature, or answers another question.
var ErrUnsigned = errors.New("the provider has not signed it")

// A Question asks for a statement. The answer is signed with the nonce, so nobody can replay an earlier
// one, and the daemon needs no clock.
type Question struct {
	Epoch mesh.Epoch
	Nonce [16]byte
}

// Ask returns a new question about an epoch.
func Ask(epoch mesh.Epoch) Question {
	q := Question{Epoch: epoch}
	_, _ = rand.Read(q.Nonce[:]) // it never fails
	return q
}

// Query returns the question as the query of a URL.
func (q Question) Query() string { return fmt.Sprintf("epoch=%d&nonce=%x", q.Epoch, q.Nonce) }

// ParseQuestion is the inverse of Question.Query.
func ParseQuestion(query url.Values) (q Question, _ error) {
	epoch, errEpoch := strconv.ParseUint(query.Get("epoch"), 10, 64)
	nonce, errNonce := hex.DecodeString(query.Get("nonce"))
	if errEpoch != nil || errNonce != nil || len(nonce) != len(q.Nonce) {
		return q, errors.New("the query needs an epoch, and a nonce of 32 hex digits")
	}
	return Question{mesh.Epoch(epoch), [16]byte(nonce)}, nil
}

// Statement says "I do not serve these copies now". It is empty if the daemon serves all.
// Its parts are of one provider and one version of the catalog, by rising window.
type Statement []batch.StatementPart

// Sign returns the statement as the answer to a question.
func (s Statement) Sign(secret *keys.Secret, meshID mesh.Hash, q Question) []byte {
	var w wire.Writer
	w.Uint(version)
	wire.WriteList(&w, s, batch.StatementPart.Write)
	signature := secret.Sign(q.digest(meshID, w.Buf))
	return append(w.Buf, signature[:]...)
}

func (q Question) digest(meshID mesh.Hash, statement []byte) mesh.Hash {
	var w wire.Writer
	w.Uint(uint64(q.Epoch))
	return mesh.Sum("unserved", meshID[:], q.Nonce[:], w.Buf, statement)
}

// Open decodes and verifies a provider's answer to a question.
func Open(answer []byte, p mesh.ProviderID, key keys.SignKey, meshID mesh.Hash, q Question) (Statement, error) {
	r := wire.NewReader("statement", answer)
	r.Version(version)
	s := Statement(wire.ReadList(r, MaxParts, batch.ReadStatementPart))
	for i, part := range s {
		if part.Provider != p || i > 0 && (part.Catalog != s[0].Catalog || part.Window <= s[i-1].Window) {
			r.Failf("a part is of another provider or catalog version, or out of order")
		}
	}
	var signature keys.Signature
	r.Fixed(signature[:])
	if err := r.Close(); err != nil {
		return nil, err
	}
	if !signedBy(key, q.digest(meshID, answer[:len(answer)-len(signature)]), signature) {
		return nil, ErrUnsigned
	}
	return s, nil
}

// signedBy takes no signature for the zero key, which stands for none, and for which anyone could sign.
func signedBy(key keys.SignKey, digest mesh.Hash, signature keys.Signature) bool {
	return key != keys.SignKey{} && key.Verify(digest, signature)
}

// A Notice asks an auditor to fetch a provider's statement. It is signed so that strangers
// cannot make auditors call providers, and dated so that it cannot be replayed for long.
type Notice struct {
	Provider  mesh.ProviderID
	Verdict   mesh.Epoch // of the latest that the daemon has
	Signature keys.Signature
}

// NewNotice returns a signed notice.
func NewNotice(secret *keys.Secret, meshID mesh.Hash, p mesh.ProviderID, verdict mesh.Epoch) Notice {
	n := Notice{Provider: p, Verdict: verdict}
	n.Signature = secret.Sign(n.digest(meshID))
	return n
}

func (n Notice) digest(meshID mesh.Hash) mesh.Hash {
	encoded := n.Encode()
	return mesh.Sum("unserved notice", meshID[:], encoded[:len(encoded)-len(n.Signature)])
}

// Verify returns ErrUnsigned unless the notice has the signature of a key.
func (n Notice) Verify(key keys.SignKey, meshID mesh.Hash) error {
	if !signedBy(key, n.digest(meshID), n.Signature) {
		return ErrUnsigned
	}
	return nil
}

// Encode returns the notice's bytes.
func (n Notice) Encode() []byte {
	var w wire.Writer
	w.Uint(version)
	w.Uint(uint64(n.Provider))
	w.Uint(uint64(n.Verdict))
	w.Fixed(n.Signature[:])
	return w.Buf
}

// DecodeNotice is the inverse of Notice.Encode. It checks no signature.
func DecodeNotice(data []byte) (Notice, error) {
	r := wire.NewReader("notice", data)
	r.Version(version)
	n := Notice{Provider: mesh.ProviderID(r.Uint32()), Verdict: mesh.Epoch(r.Uint())}
	r.Fixed(n.Signature[:])
	return n, r.Close()
}
