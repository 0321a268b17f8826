package intake

import (
	"bytes"
	"encoding/hex"
	"io"
	"testing"

	"github.com/klauspost/compress/zstd"
)

func TestALongWindowInsideAnotherZstdIsSearched(t *testing.T) {
	// 300 random bytes, 70 MiB of zeros and the same 300 bytes, through `zstd --long | zstd -19`.
	outer := must(hex.DecodeString("28b52ffd0468b50c00141728b52ffd0488c40900e412f5b165224a58b791df6af1d8303e61cdc4bb86c3d1c427103c344c4189eb2f1e7bd5d47e446fcec2a3d811736110e578" +
		"1bcccea696762e6116c6e9c92d99bf358c2e0718822ce47ca8c74107e66cb0e4b2b3f4d58d82ca6386d2c96e760e819b85c924c3597164c4a6058a00581a22b22de50472433d" +
		"2e44fed8b6b8357e44cd3129903ac1d45597a242fdf11f8f2b1a39f3c3e693114351dcbed407e3e6b605b99e8306dda748a61e029a8a3f415b024a146cf0d98a98e1cf999661" +
		"f967bdafdf0e7337420c13f8f5d40f6ce079d1b987376f07bcb81287fdc8c0388fe881c3a0661970ef3f6df0148ded7e8a34888d396cab3b80d27f58df111a3b3df245ada908" +
		"02389a78cdc29492a875f74ac6f3aa202f4ad9892fed75598005bac48a6a9e826bd6f0a890ea47ca738e000001002ecffe399802020010005400fdff0300903720302740502e" +
		"81702040605c803c0101850200292f01607415520600405502012e21ce730c202029733c0044ea283ed56e255646a5bcd12b281ba81b51370cb8975fb1a23acf1428024957"))
	decoder := must(zstd.NewReader(bytes.NewReader(outer)))
	defer decoder.Close()
	if err := hash(must(io.ReadAll(decoder))); err != nil {
		t.Fatalf("the inner file alone: %v", err)
	}
	if err := hash(outer); err != nil {
		t.Fatalf("a whole file with no key is refused: %v", err)
	}
}

func TestOneLayerOfZstdNeedsNoBaseBudget(t *testing.T) {
	data := zstded(tarred(make([]byte, 16<<20)))
	s := newSearch(uint64(len(data)))
	s.budget -= baseBudget // to save the test's time
	l := &layer{search: s}
	l.write(data)
	if l.end(); s.result != nil {
		t.Fatalf("a whole file with no key is refused: %v", s.result)
	}
}
