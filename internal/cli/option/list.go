package option

import (
	"strings"
	"unicode"

	"github.com/spf13/pflag"
)

// A wordList is a list flag that also splits at spaces and line ends, as in --relays "$(cat relays.txt)".
// By itself, pflag silently drops all lines but the first.
type wordList struct {
	pflag.Value
	pflag.SliceValue
}

// WordListVar defines a wordList flag.
func WordListVar(flags *pflag.FlagSet, list *[]string, name, usage string) {
	flags.StringSliceVar(list, name, nil, usage)
	flag := flags.Lookup(name)
	flag.Value = wordList{flag.Value, flag.Value.(pflag.SliceValue)}
	flag.DefValue = ""
}

func (l wordList) Set(text string) error {
	words := strings.FieldsFunc(text, func(r rune) bool { return r == ',' || unicode.IsSpace(r) })
	return l.Value.Set(strings.Join(words, ","))
}
