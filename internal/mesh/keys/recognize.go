package keys

import (
	"io"
	"regexp"

	"github.com/auditmesh/auditmesh/internal/system/userfile"
)

// seedField matches the seed in a key file, with the freedom that Load allows in
// case and spacing.
var seedField = regexp.MustCompile(`"(?i:secret_seed)"\s*:\s*"[[:xdigit:]]{64}"`)

// HoldsSecret reports whether a file of the given size is a secret key of any role.
// It goes by the contents, so it also knows a copy that was renamed, saved in
// another encoding, or damaged outside its seed. A file that is too large for Load
// is not read.
func HoldsSecret(file io.ReaderAt, size int64) (bool, error) {
	if size > MaxFileBytes {
		return false, nil
	}
	text, err := io.ReadAll(userfile.Text(io.NewSectionReader(file, 0, size)))
	return seedField.Match(text), err
}
