// Package vouch is the archive's word: a signed statement that no verdict follows a given one.
//
// Any start of an auditor may be from a backup. A quorum of restored auditors that hear only
// each other see exactly what a mesh sees after a long outage, so they cannot decide alone
// whether to go on. They wait for running peers or for this word. See "Restarts and backups"
// in docs/internals/exchange.md.
//
// The package has the word's format, and the rule for when the archive gives it. It uses no
// sockets, disks or clocks, so the simulation runs the same code as the archive.
package vouch

import (
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

const (
	// Path is where an auditor takes a Word, as JSON in a POST.
	Path = "v1/word"
	// MaxBytes bounds that JSON.
	MaxBytes = 1 << 10
)

// Request is the part of an auditor's status that the archive decides by.
type Request struct {
	// Final is the epoch of its last verdict.
	Final mesh.Epoch `json:"final_epoch"`
	// Shown is a later epoch that it knows to be final, or zero.
	Shown mesh.Epoch `json:"shown_epoch,omitzero"`
	// Nonce names this start. It is zero while the auditor has no use for the word.
	Nonce mesh.Hash `json:"nonce,omitzero"`
	// Waits says that the auditor signs nothing until peers or the archive vouch for it.
	Waits bool `json:"waits_for_word"`
	// Vouches says that the auditor can vouch for its peers.
	Vouches bool `json:"vouches"`
	// Marked says that its folder was restored or empty, so that it may have forgotten what it signed.
	Marked bool `json:"marked"`
}

// Word tells one start of one auditor that no verdict follows epoch Final.
type Word struct {
	Final mesh.Epoch `json:"final_epoch"`
	Nonce mesh.Hash  `json:"nonce"`
	// Clock is the archive's time of signing, in milliseconds since 1970.
	Clock int64 `json:"clock_unix_ms"`
	// Marked says that the word holds for a marked folder too. Only a person's word and the founding word do.
	Marked    bool           `json:"marked,omitzero"`
	Signature keys.Signature `json:"signature"`
}

// Sign answers a request.
func Sign(archive *keys.Secret, meshID mesh.Hash, r Request, now time.Time) Word {
	w := Word{Final: r.Final, Nonce: r.Nonce, Clock: now.UnixMilli(), Marked: r.Marked}
	w.Signature = archive.Sign(w.digest(meshID))
	return w
}

// SignedBy reports whether the given key signed the word for this mesh.
func (w Word) SignedBy(archive keys.SignKey, meshID mesh.Hash) bool {
	return archive.Verify(w.digest(meshID), w.Signature)
}

func (w Word) digest(meshID mesh.Hash) mesh.Hash {
	var numbers wire.Writer
	numbers.Uint(uint64(w.Final))
	numbers.Uint(uint64(w.Clock))
	if w.Marked {
		numbers.Bool(true)
	}
	return mesh.Sum("1/word", meshID[:], w.Nonce[:], numbers.Buf)
}
