package keys

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	edwards "github.com/oasisprotocol/curve25519-voi/curve"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"
)

var alice, bob = FromSeed([32]byte{1}), FromSeed([32]byte{2})

func TestBatchedVerificationFindsTheForgery(t *testing.T) {
	digest := [32]byte{7}
	checks := []Check{
		{alice.Public().Sign, digest, alice.Sign(digest)},
		{bob.Public().Sign, digest, alice.Sign(digest)},
		{bob.Public().Sign, digest, bob.Sign(digest)},
	}
	all, each := VerifyAll(checks)
	if all || !slices.Equal(each, []bool{true, false, true}) {
		t.Fatalf("got %v, %v", all, each)
	}
	for i, c := range checks {
		if c.Key.Verify(c.Digest, c.Signature) != each[i] {
			t.Errorf("single and batched verification differ on check %d", i)
		}
	}
}

func TestVRFBindsKeyAndInput(t *testing.T) {
	want, proof := alice.Prove([32]byte{1})
	if got, ok := alice.Public().VRF.Verify([32]byte{1}, proof); !ok || got != want {
		t.Error("a true proof was refused")
	}
	if _, ok := alice.Public().VRF.Verify([32]byte{2}, proof); ok {
		t.Error("a proof passed for another input")
	}
	if _, ok := bob.Public().VRF.Verify([32]byte{1}, proof); ok {
		t.Error("a proof passed for another key")
	}
}

func TestAggregateNeedsEverySigner(t *testing.T) {
	digest := [32]byte{7}
	a, _ := alice.Public().BLS.Point()
	b, _ := bob.Public().BLS.Point()
	both, err := Aggregate([]BLSSignature{alice.SignBLS(digest), bob.SignBLS(digest)})
	if err != nil || !VerifyBLS([]*BLSPoint{a, b}, digest, both) {
		t.Fatalf("a true aggregate was refused: %v", err)
	}
	if VerifyBLS([]*BLSPoint{a, b}, digest, alice.SignBLS(digest)) || VerifyBLS([]*BLSPoint{a, b}, [32]byte{8}, both) {
		t.Error("a false aggregate passed")
	}
	if VerifyBLS(nil, digest, BLSSignature{0xc0}) {
		t.Error("the identity passed as the signature of nobody")
	}
}

func TestAShareOutsideTheSubgroupSpoilsTheAggregate(t *testing.T) {
	digest := [32]byte{7}
	a, _ := alice.Public().BLS.Point()
	b, _ := bob.Public().BLS.Point()
	var bent curve.G1Affine
	share := bob.SignBLS(digest)
	if _, err := bent.SetBytes(share[:]); err != nil {
		t.Fatal(err)
	}
	var small curve.G1Affine // (0, 2) has order 3, so a pairing cannot see it
	small.Y.SetUint64(2)
	sum, err := Aggregate([]BLSSignature{alice.SignBLS(digest), bent.Add(&bent, &small).Bytes()})
	if err == nil && VerifyBLS([]*BLSPoint{a, b}, digest, sum) {
		t.Error("the sum passed")
	}
	if _, err := Aggregate([]BLSSignature{{0x01}}); err == nil {
		t.Error("half an uncompressed point was added")
	}
}

func TestPossessionIsChecked(t *testing.T) {
	p := alice.Public()
	if err := p.Check(); err != nil {
		t.Fatal(err)
	}
	if p.BLS = bob.Public().BLS; p.Check() == nil {
		t.Error("another party's BLS key was accepted")
	}
}

func TestKeyFileIsPrivateKeptAndChecked(t *testing.T) {
	path := filepath.Join(t.TempDir(), "a.key")
	if err := alice.Save(path); err != nil {
		t.Fatal(err)
	}
	if info, _ := os.Stat(path); info.Mode().Perm() != 0o600 {
		t.Errorf("mode is %v", info.Mode())
	}
	if bob.Save(path) == nil {
		t.Error("a key was replaced")
	}
	if s, err := Load(path); err != nil || s.Public() != alice.Public() {
		t.Fatalf("loading: %v", err)
	}
	data, _ := os.ReadFile(path)
	if _, err := loadBytes(t, bytes.Replace(data, []byte(`"01`), []byte(`"03`), 1)); err == nil || !strings.Contains(err.Error(), "damaged") {
		t.Errorf("a changed seed gave %v", err)
	}
}

func loadBytes(t *testing.T, data []byte) (*Secret, error) {
	path := filepath.Join(t.TempDir(), "key")
	if err := os.WriteFile(path, data, 0o600); err != nil {
		t.Fatal(err)
	}
	return Load(path)
}

func FuzzKeyFile(f *testing.F) {
	f.Add([]byte(`{"version":1,"secret_seed":"00"}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		if s, err := loadBytes(t, data); err == nil && s.Public().Check() != nil {
			t.Fatal("loaded an unusable key")
		}
	})
}

func TestAKeyThatIsNoPointFailsOnlyItsOwnCheck(t *testing.T) {
	s := Generate()
	good := Check{s.Public().Sign, [32]byte{1}, s.Sign([32]byte{1})}
	bad := Check{SignKey{2}, good.Digest, good.Signature}
	for range 2 { // the second time, the good key is cached
		if all, each := VerifyAll([]Check{good, bad, good}); all || !each[0] || each[1] || !each[2] {
			t.Errorf("got %t, %v", all, each)
		}
	}
}

func TestKeysOfSmallOrderAreRefused(t *testing.T) {
	good := Generate().Public()
	if err := good.CheckCurve(); err != nil {
		t.Fatal(err)
	}
	for _, point := range edwards.EIGHT_TORSION {
		weak := *edwards.NewCompressedEdwardsY().SetEdwardsPoint(point)
		sign, vrf := good, good
		sign.Sign, vrf.VRF = SignKey(weak), VRFKey(weak)
		if sign.CheckCurve() == nil || vrf.CheckCurve() == nil {
			t.Errorf("key %x is admitted", weak[:])
		}
	}
}

func TestAKeyThatCouldNotBeWrittenLeavesNoFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "key")
	var was syscall.Rlimit
	if err := errors.Join(syscall.Getrlimit(syscall.RLIMIT_FSIZE, &was), syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Max: was.Max})); err != nil {
		t.Fatal(err)
	}
	full := alice.Save(path)
	if err := errors.Join(syscall.Setrlimit(syscall.RLIMIT_FSIZE, &was), alice.Save(path)); full == nil || err != nil {
		t.Errorf("with no room: %v; and then: %v", full, err)
	}
}
