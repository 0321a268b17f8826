package page

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"
)

// Flags are what a command needs to find the daemon's store and mesh from any folder. They are quoted for a shell.
type Flags struct {
	// Store has --dir or --bucket, and Genesis has --genesis.
	Store, Genesis string
	// Servers has those of --server, --only and --allow that the daemon was given.
	Servers string
}

// A phrase is some text, and then perhaps a command.
type phrase struct{ Text, Command string }

// advised matches a quoted command in a message.
var advised = regexp.MustCompile("['`]auditmesh provider (accept-loss|hide-uploads|status|set|leave|check)((?: [\\w-]+)*)['`]")

// Advice splits a message at the commands that it advises, and completes each so that it runs as printed.
// The daemon's messages are also written to logs and verdicts' explanations, so they name no folder or provider.
func (v view) Advice(message any) (all []phrase) {
	text := fmt.Sprint(message)
	for {
		at := advised.FindStringSubmatchIndex(text)
		if at == nil {
			return append(all, phrase{Text: text})
		}
		all = append(all, phrase{text[:at[0]], v.providerCommand(text[at[2]:at[3]], text[at[4]:at[5]])})
		text = text[at[1]:]
	}
}

func (v view) providerCommand(name, flags string) string {
	start := "auditmesh provider " + name + flags
	switch name {
	case "check":
		return words(start, v.Flags.Genesis, v.Flags.Servers, v.NameArgument())
	case "accept-loss", "hide-uploads":
		return words(start, v.Flags.Store)
	}
	return words(start, v.Flags.Store, v.Flags.Servers)
}

// NameArgument returns the provider's name as the last argument of a command.
func (v view) NameArgument() string {
	name := cmp.Or(v.Standing.Value.Row.Name, "NAME")
	if strings.HasPrefix(name, "-") {
		return "-- " + shellWord(name)
	}
	return shellWord(name)
}

// RewardsCommand returns the command that counts a period's pay. It names the provider by ID, which holds for every epoch.
func (v view) RewardsCommand(p period, budget fmt.Stringer) string {
	start := fmt.Sprintf("auditmesh rewards --provider id:%d --from %d --to %d --budget %v", v.Standing.Value.Row.ID, p.From, p.To, budget)
	return words(start, v.Flags.Genesis, v.Flags.Servers)
}

func words(command string, more ...string) string {
	for _, word := range more {
		if word != "" {
			command += " " + word
		}
	}
	return command
}

var plainWord = regexp.MustCompile(`^[\w.-]+$`)

// shellWord quotes a name for a POSIX shell, if it needs that.
func shellWord(name string) string {
	if plainWord.MatchString(name) {
		return name
	}
	return "'" + strings.ReplaceAll(name, "'", `'\''`) + "'"
}
