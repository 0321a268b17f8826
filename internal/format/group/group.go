// Package group has the catalog's records of who can read private folders.
//
// The root keeps each group in a record that only it opens, and gives the group's keys to each member in a grant.
// Auditors let no working key edit either kind, so a stolen one can neither join a group nor replace its keys.
// docs/reference/names-format.md has the layouts.
package group

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/hpke"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"filippo.io/age"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

const version = 1

var (
	// groupRecords are named by the group's ID, and grantRecords by the member's tag and then that ID.
	groupRecords = catalog.NewLongKind(catalog.GroupKind, "group")
	grantRecords = catalog.NewLongKind(catalog.GrantKind, "member's grant")

	keysFields = wire.NewSchema("keys of a group")
)

// An ID names a group in the catalog. It is random, so it does not give the group's name away.
type ID [catalog.PartNameBytes / 2]byte

// Keys are what every member of a group has.
type Keys struct {
	ID   ID
	Name string
	// generations has the oldest first. The last encrypts what is new.
	generations []*age.HybridIdentity
	fields      wire.Fields
}

// Generations returns how many keys the group has had.
func (k Keys) Generations() int { return len(k.generations) }

// Recipient returns the key to which new files are encrypted.
func (k Keys) Recipient() *age.HybridRecipient {
	return k.generations[len(k.generations)-1].Recipient()
}

// AgeIdentities returns the group's secrets as the age program takes them.
func (k Keys) AgeIdentities() (lines []string) {
	for _, identity := range k.generations {
		lines = append(lines, identity.String())
	}
	return lines
}

func (k Keys) write(w *wire.Writer) {
	w.Uint(version)
	w.Fixed(k.ID[:])
	w.Text(k.Name)
	wire.WriteList(w, k.AgeIdentities(), func(line string, w *wire.Writer) { w.Text(line) })
	k.fields.Write(w)
}

func readKeys(r *wire.Reader) (k Keys) {
	r.VersionUpTo(version)
	r.Fixed(k.ID[:])
	k.Name = r.Text(mesh.MaxName)
	k.generations = wire.ReadList(r, math.MaxInt32, func(r *wire.Reader) *age.HybridIdentity {
		identity, err := age.ParseHybridIdentity(r.Text(r.Left()))
		if err != nil {
			r.Failf("a key of the group is damaged")
		}
		return identity
	})
	if len(k.generations) == 0 {
		r.Failf("the group has no key")
	}
	k.fields = keysFields.Read(r)
	return k
}

// A Group is what the root keeps.
type Group struct {
	Keys
	Members []Member
}

// New returns a group with no members.
func New(name string) (Group, error) {
	g := Group{Keys: Keys{Name: name}}
	_, _ = rand.Read(g.ID[:]) // it never fails
	g.Renew()
	if err := mesh.CheckName(name); err != nil {
		return g, err
	}
	if strings.ContainsAny(name, "/@") || name == "." || name == ".." {
		return g, fmt.Errorf("%q cannot name a group, since it begins the paths that members read", name)
	}
	return g, nil
}

// Renew gives the group a new key, which nobody has yet.
func (g *Group) Renew() {
	g.generations = append(slices.Clip(g.generations), must(age.GenerateHybridIdentity()))
}

// cipherFor returns AES-256-GCM with random nonces.
func cipherFor(secret []byte, purpose string) cipher.AEAD {
	key := must(hkdf.Key(sha256.New, secret, nil, "auditmesh/1/group/"+purpose, 32))
	return must(cipher.NewGCMWithRandomNonce(must(aes.NewCipher(key))))
}

func rootCipher(root *keys.Secret) cipher.AEAD { return cipherFor(root.Derive("groups", 32), "root") }

func nameOf(parts ...[]byte) (name [32]byte) {
	copy(name[:], slices.Concat(parts...))
	return name
}

func grantInfo(id ID) []byte { return append([]byte("auditmesh/1/group/grant/"), id[:]...) }

// Put makes a draft write a group and its grants. former are the members that it had.
func (g Group) Put(d *catalog.Draft, from catalog.RecordReader, root *keys.Secret, former []Member) error {
	err := groupRecords.DeleteWhole(d, from, g.ID[:])
	for _, m := range former {
		err = errors.Join(err, grantRecords.DeleteWhole(d, from, slices.Concat(m.tag(), g.ID[:])))
	}
	if err != nil {
		return err
	}
	var w wire.Writer
	g.write(&w)
	for _, m := range g.Members {
		to, err := kem.NewPublicKey(m.publicKey)
		if err != nil {
			return err
		}
		grant, err := hpke.Seal(to, kdf, aead, grantInfo(g.ID), w.Buf)
		if err != nil {
			return fmt.Errorf("member %q: %w", m.Name, err)
		}
		grantRecords.PutWhole(d, nameOf(m.tag(), g.ID[:]), grant)
	}
	wire.WriteList(&w, g.Members, func(m Member, w *wire.Writer) {
		w.Text(m.Name)
		w.Bytes(m.publicKey)
	})
	groupRecords.PutWhole(d, nameOf(g.ID[:]), rootCipher(root).Seal(nil, nil, w.Buf, g.ID[:]))
	return nil
}

// All returns the groups of a catalog, by name.
func All(from catalog.RecordReader, root *keys.Secret) (all []Group, err error) {
	records, err := groupRecords.AllWhole(from, nil)
	if err != nil {
		return nil, err
	}
	for name, record := range records {
		text, err := rootCipher(root).Open(nil, nil, record, name[:len(ID{})])
		if err != nil {
			return nil, errors.New("the archive's groups are not encrypted to this root key")
		}
		r := wire.NewReader("group", text)
		g := Group{Keys: readKeys(r)}
		g.Members = wire.ReadList(r, r.Left(), func(r *wire.Reader) Member { return Member{r.Text(mesh.MaxName), r.Bytes(r.Left())} })
		if err := r.Close(); err != nil {
			return nil, err
		}
		all = append(all, g)
	}
	slices.SortFunc(all, func(a, b Group) int { return strings.Compare(a.Name, b.Name) })
	return all, nil
}

// Digest stands for a group's record, and so for its keys and members. It needs no key.
func Digest(from catalog.RecordReader, id ID) (mesh.Hash, error) {
	records, err := groupRecords.AllWhole(from, id[:])
	return mesh.Sum("group record", records[nameOf(id[:])]), err
}

// Granted returns the keys of each group that a secret is a member of, by name.
func Granted(from catalog.RecordReader, member *keys.Secret) (all []Keys, err error) {
	grants, err := grantRecords.AllWhole(from, NewMember("", member).tag())
	if err != nil {
		return nil, err
	}
	for name, grant := range grants {
		text, err := hpke.Open(privateKey(member), kdf, aead, grantInfo(ID(name[len(ID{}):])), grant)
		if err != nil {
			return nil, fmt.Errorf("a grant to this member: %w", err)
		}
		r := wire.NewReader("grant", text)
		all = append(all, readKeys(r))
		if err := r.Close(); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(all, func(a, b Keys) int { return strings.Compare(a.Name, b.Name) })
	return all, nil
}
