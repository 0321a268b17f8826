package option

import (
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/dustin/go-humanize"
)

// bitUnit matches sizes such as 20Mb, which is how the speed of a line is written.
var bitUnit = regexp.MustCompile(`[KMGTPE]i?b\s*$`)

// ByteCount is a flag such as 500GB or 1.5TiB.
type ByteCount uint64

func (b *ByteCount) Type() string { return "size" }

func (b *ByteCount) String() string { return fmt.Sprint(uint64(*b)) }

func (b *ByteCount) Set(text string) error {
	n, err := humanize.ParseBigBytes(text)                          // ParseBytes rounds, and makes 8.2MB a byte short
	if err != nil || !n.IsUint64() || strings.Contains(text, ",") { // the library would read 4,5TB as 45TB
		return errors.New("give a size such as 500GB or 1.5TiB, with no comma")
	}
	if bitUnit.MatchString(text) {
		return errors.New("a small b means bits, and this is in bytes; write a unit such as MB")
	}
	*b = ByteCount(n.Uint64())
	return nil
}
