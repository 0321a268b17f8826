package keys

import (
	"encoding/hex"
	"strings"
	"testing"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/ecvrf"
)

func unhex(t *testing.T, text string) []byte {
	data, err := hex.DecodeString(text)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

// Drafts of the VRF give other proofs, so this also pins the library's choice.
func TestVRFMatchesRFC9381Example19(t *testing.T) {
	proof := VRFProof(ecvrf.Prove(voi.NewKeyFromSeed(unhex(t, "9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60")), nil))
	output, ok := proof.Output()
	if !ok || hex.EncodeToString(output[:]) != "9d574bf9b8302ec0fc1e21c3ec5368269527b87b462ce36dab2d14ccf80c53cc" ||
		hex.EncodeToString(proof[:]) != "7d9c633ffeee27349264cf5c667579fc583b4bda63ab71d001f89c10003ab46f"+
			"14adf9a3cd8b8412d9038531e865c341cafa73589b023d14311c331a9ad15ff2fb37831e00f0acaa6d73bc9997b06501" {
		t.Errorf("got the proof %x and the output %x", proof, output)
	}
}

func TestHashToCurveMatchesRFC9380(t *testing.T) {
	p := hashToCurve([]byte("abc"), "QUUX-V01-CS02-with-BLS12381G1_XMD:SHA-256_SSWU_RO_")
	if got := p.RawBytes(); hex.EncodeToString(got[:]) !=
		"03567bc5ef9c690c2ab2ecdf6a96ef1c139cc0b2f284dca0a9a7943388a49a3aee664ba5379a7655d3c68900be2f6903"+
			"0b9c15f3fe6e5cf4211f346271d7b01c8f3b28be689c8429c85b67af215533311f0b8dfaaa154fa6b88176c229f2885d" {
		t.Errorf("got %x", got)
	}
}

// Under ZIP-215, any two points of small order, however encoded, are a key and
// a signature on anything. Libraries differ on these, and auditors must not.
func TestSingleAndBatchedVerificationAgreeOnSmallOrders(t *testing.T) {
	zeros, ones := strings.Repeat("00", 30), strings.Repeat("ff", 30)
	points := []string{"01" + zeros + "00", "01" + zeros + "80", "00" + zeros + "00", "ec" + ones + "7f", "ed" + ones + "7f", "ee" + ones + "ff"}
	var checks []Check
	for _, key := range points {
		for _, r := range points {
			c := Check{Key: SignKey(unhex(t, key))}
			copy(c.Signature[:], unhex(t, r))
			if checks = append(checks, c); !c.Key.Verify(c.Digest, c.Signature) {
				t.Errorf("key %s refuses %s", key, r)
			}
		}
	}
	if all, each := VerifyAll(checks); !all {
		t.Errorf("together they give %v", each)
	}
}
