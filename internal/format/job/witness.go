package job

import (
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// Witnesses is how many auditors get a job's record. The first puts it in a
// batch, and each other does if those before it have not.
const Witnesses = 3

// Witness is an auditor that a client hands a record to, and its rank among those.
// Records are public, so only the client's signature on this tells a hand-over from a replay.
type Witness struct {
	Auditor mesh.AuditorID
	Rank    int
}

func (w Witness) digest(meshID mesh.Hash, rec *Record) mesh.Hash {
	var b wire.Writer
	b.Uint(uint64(w.Auditor))
	b.Uint(uint64(w.Rank))
	signed := rec.clientDigest(meshID)
	return mesh.Sum("job witness", signed[:], b.Buf)
}

// Sign returns the client's word that w is a witness of a countersigned record.
func (w Witness) Sign(client *keys.Secret, meshID mesh.Hash, rec *Record) keys.Signature {
	return client.Sign(w.digest(meshID, rec))
}

// Verify reports whether the record's client, which is one of clients, made the signature.
func (w Witness) Verify(meshID mesh.Hash, clients Clients, rec *Record, signature keys.Signature) bool {
	key, ok := clients[rec.Client]
	return ok && key.Verify(w.digest(meshID, rec), signature)
}
