package archivecmd

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/cli/streams"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/system/userfile"
)

const maxPhraseBytes = 4 << 10

// askNoPhrase is for a command that a member's key can do, so that nobody types the phrase for want of that.
func (f *archiveFlags) askNoPhrase(a *archive.Archive) {
	if f.phraseFile == "" {
		a.Phrase = func() (keys.Phrase, error) { return keys.Phrase{}, archive.ErrNeedsRoot }
	}
}

// askPhrase reads the recovery phrase from --phrase-file, or else from a person at the terminal.
func (f *archiveFlags) askPhrase(cmd *cobra.Command) (keys.Phrase, error) {
	var text []byte
	var err error
	switch stdin := int(os.Stdin.Fd()); {
	case f.phraseFile == "-":
		text, err = io.ReadAll(userfile.Text(io.LimitReader(streams.NewInterruptibleReader(cmd.Context(), cmd.InOrStdin()), maxPhraseBytes)))
	case f.phraseFile != "":
		text, err = userfile.ReadText(f.phraseFile, maxPhraseBytes)
	case term.IsTerminal(stdin):
		text, err = readHidden(cmd, stdin)
	default:
		return keys.Phrase{}, archive.ErrNeedsRoot
	}
	if err != nil {
		return keys.Phrase{}, fmt.Errorf("reading the recovery phrase: %w", err)
	}
	return keys.ParsePhrase(string(text))
}

// readHidden reads a line from a terminal, and does not show it. The terminal is raw meanwhile, so Ctrl-C ends the read.
func readHidden(cmd *cobra.Command, terminal int) ([]byte, error) {
	state, err := term.MakeRaw(terminal)
	if err != nil {
		return nil, err
	}
	screen := struct {
		io.Reader
		io.Writer
	}{os.Stdin, cmd.ErrOrStderr()}
	line, err := term.NewTerminal(screen, "").ReadPassword("This needs the archive's root key. Recovery phrase: ")
	return []byte(line), errors.Join(err, term.Restore(terminal, state))
}

// printPhrase shows a new recovery phrase. It is shown only this once.
func printPhrase(w io.Writer, phrase keys.Phrase) error {
	_, err := fmt.Fprintf(w, `
Write down the archive's recovery phrase, and keep it off every computer:

    %s

It is the root key. Only it can change the auditors, replace a lost key or undo
a theft. It is not shown again, and nothing can replace it once it is lost.
Check your copy with 'auditmesh archive keys check-phrase'.

`, phrase.Text())
	return err
}

// voidingPhrase adds to the failure of a command that has shown a new phrase whether that phrase counts.
func voidingPhrase(a *archive.Archive, failure error) error {
	switch {
	case failure == nil || a.Signed:
		return failure
	case a.MayHaveSigned:
		return fmt.Errorf("%w; the next command may still send the change, so keep the phrase above, and any earlier one; "+
			"after 'archive submit', 'archive keys check-phrase' tells which is the root key", failure)
	}
	return fmt.Errorf("%w; the phrase above is void, so destroy any copy of it", failure)
}

// retireRoot deletes the root key from this machine once founding no longer needs it, and says so.
func retireRoot(cmd *cobra.Command, a *archive.Archive) error {
	forgotten, err := deliver.ForgetRootOnceStarted(a)
	if forgotten {
		cmd.PrintErrln("The root key is no longer kept on this machine. Commands that need it ask for the recovery phrase.")
	}
	return err
}
