package sealed

import (
	"crypto/aes"
	"crypto/cipher"
)

func (k Key) recordCipher() cipher.AEAD {
	key := k.derive("record", nil)
	return must(cipher.NewGCMWithRandomNonce(must(aes.NewCipher(key[:]))))
}

// SealRecord encrypts the head of the names, or a snapshot, for the catalog.
func (k Key) SealRecord(text []byte) []byte { return k.recordCipher().Seal(nil, nil, text, nil) }

// OpenRecord is the inverse of SealRecord. It returns ErrNotOurs for a record under another key.
func (k Key) OpenRecord(record []byte) ([]byte, error) {
	text, err := k.recordCipher().Open(nil, nil, record, nil)
	if err != nil {
		return nil, ErrNotOurs
	}
	return text, nil
}
