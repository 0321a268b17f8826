package archivecmd

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/cli/connect"
	"github.com/auditmesh/auditmesh/internal/cli/display"
	"github.com/auditmesh/auditmesh/internal/format/group"
	"github.com/auditmesh/auditmesh/internal/system/userfile"
)

func (f *archiveFlags) groupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "group",
		Short: "List and edit the groups that can read private folders",
		Long: `'archive import --private GROUP' encrypts a folder for a group. Each member makes a key with
'auditmesh keys member', and sends its record. Listing and editing groups needs the root key.`,
		Example: "  auditmesh archive group create trial ada.json bo.json\n  auditmesh archive group remove trial bo\n  auditmesh archive group",
		Args:    cobra.NoArgs,
		RunE:    f.listGroups,
	}
	cmd.AddCommand(f.createGroupCommand(), f.addMembersCommand(), f.removeMembersCommand(), f.ageKeysCommand())
	return cmd
}

type listedMember struct {
	Name        string `json:"name"`
	Fingerprint string `json:"fingerprint"`
}

func listMembers(members []group.Member) []listedMember {
	listed := []listedMember{}
	for _, m := range members {
		listed = append(listed, listedMember{m.Name, m.Fingerprint()})
	}
	return listed
}

func printMembers(w io.Writer, members []listedMember) {
	for _, m := range members {
		fmt.Fprintf(w, "  %s\tfingerprint %s\n", display.QuoteIfOdd(m.Name), m.Fingerprint)
	}
}

func (f *archiveFlags) listGroups(cmd *cobra.Command, _ []string) error {
	a, err := f.open(cmd)
	if err != nil {
		return err
	}
	if err := checkCurrent(cmd, a, false); err != nil {
		return err
	}
	groups, err := a.Groups()
	if err != nil {
		return err
	}
	listed := map[string][]listedMember{}
	for _, g := range groups {
		listed[g.Name] = listMembers(g.Members)
	}
	return display.Show(cmd, listed, func(w io.Writer) {
		for _, g := range groups {
			fmt.Fprintln(w, display.QuoteIfOdd(g.Name))
			printMembers(w, listed[g.Name])
		}
		if len(groups) == 0 {
			fmt.Fprintln(w, "The archive has no groups.")
		}
	})
}

// loadMembers reads members' files, and notes them as the command's input.
func loadMembers(a *archive.Archive, paths []string) (members []group.Member, err error) {
	input := a.NewInput()
	for _, path := range paths {
		data, err := userfile.ReadText(path, group.MaxRecordBytes)
		if err != nil {
			return nil, err
		}
		m, err := group.ParseRecord(data)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		_, _ = input.Write(data) // a hash takes every write
		members = append(members, m)
	}
	return members, nil
}

// editingGroup returns a RunE for an edit that is safe to repeat, so that no other folder's change can undo it in silence.
func (f *archiveFlags) editingGroup(edit changeFunc) func(*cobra.Command, []string) error {
	return f.changing(f.racing(func(cmd *cobra.Command, a *archive.Archive, args []string) (outcome, error) {
		out, err := edit(cmd, a, args)
		if errors.Is(err, archive.ErrNoChange) {
			err = nil
		}
		return out, err
	}, func(*cobra.Command, *archive.Archive) (bool, error) { return false, nil }))
}

func admitted(name string, members []group.Member) outcome {
	listed := listMembers(members)
	return outcome{details: listed, text: func(w io.Writer) {
		if len(members) > 0 {
			fmt.Fprintf(w, "These can read the folders of group %s, from the next verdict on:\n", display.QuoteIfOdd(name))
		}
		printMembers(w, listed)
	}}
}

func (f *archiveFlags) createGroupCommand() *cobra.Command {
	var from string
	var member connect.MemberFlag
	cmd := &cobra.Command{
		Use:   "create GROUP [MEMBER.json...]",
		Short: "Make a group",
		Long: `An archive that has started again with a new root key has lost its groups. With --from, the new
group gets the keys that it had, so that its folders can be read again. That needs a member's key.`,
		Example: "  auditmesh archive group create trial ada.json bo.json",
		Args:    cobra.MinimumNArgs(1),
		RunE: f.editingGroup(func(cmd *cobra.Command, a *archive.Archive, args []string) (outcome, error) {
			members, err := loadMembers(a, args[1:])
			if err != nil {
				return outcome{}, err
			}
			g, err := group.New(args[0])
			if err == nil && from != "" {
				g.Keys, err = keysIn(cmd, &archiveFlags{dir: from, phraseFile: f.phraseFile}, member, args[0])
				g.Renew()
			}
			if err != nil {
				return outcome{}, err
			}
			return admitted(args[0], members), a.CreateGroup(g, members...)
		}),
	}
	cmd.Flags().StringVar(&from, "from", "", "take the group's keys from this `folder` of an earlier archive")
	member.Add(cmd)
	return cmd
}

// keysIn returns the keys of a group in an archive's folder, by a member's key or else the root's.
func keysIn(cmd *cobra.Command, folder *archiveFlags, member connect.MemberFlag, name string) (group.Keys, error) {
	a, err := folder.open(cmd)
	if err != nil {
		return group.Keys{}, err
	}
	all, err := groupKeys(a, member)()
	if err != nil {
		return group.Keys{}, err
	}
	if i := slices.IndexFunc(all, func(k group.Keys) bool { return k.Name == name }); i >= 0 {
		return all[i], nil
	}
	return group.Keys{}, fmt.Errorf("%s has no group %q that this key is in", folder.dir, name)
}

func groupKeys(a *archive.Archive, member connect.MemberFlag) func() ([]group.Keys, error) {
	return func() ([]group.Keys, error) {
		key, err := member.Load()
		if err != nil {
			return nil, err
		}
		return a.GroupKeys(key)
	}
}

// NewOpener returns what reads the archive's private folders, for a command that takes no phrase.
func NewOpener(cmd *cobra.Command, a *archive.Archive, member connect.MemberFlag) *names.Opener {
	return new(archiveFlags).opener(cmd, a, member)
}

// opener returns what reads the archive's private folders: with a member's key, or else with the root's.
func (f *archiveFlags) opener(cmd *cobra.Command, a *archive.Archive, member connect.MemberFlag) *names.Opener {
	f.askNoPhrase(a)
	return names.NewOpener(cmd.Context(), a, groupKeys(a, member))
}

func (f *archiveFlags) addMembersCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "add GROUP MEMBER.json...",
		Short:   "Let more members read all of a group's folders, with their earlier versions",
		Example: "  auditmesh archive group add trial cy.json",
		Args:    cobra.MinimumNArgs(2),
		RunE: f.editingGroup(func(_ *cobra.Command, a *archive.Archive, args []string) (outcome, error) {
			members, err := loadMembers(a, args[1:])
			if err != nil {
				return outcome{}, err
			}
			return admitted(args[0], members), a.AddMembers(args[0], members...)
		}),
	}
}

func (f *archiveFlags) removeMembersCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "remove GROUP NAME...",
		Short: "Take members out of a group, and give it a new key",
		Long: `They cannot read what later imports add. What was imported before stays open to anyone who has
their key, since the catalog's history is public. To close that too, drop the folder and import it again.`,
		Example: "  auditmesh archive group remove trial bo",
		Args:    cobra.MinimumNArgs(2),
		RunE: f.editingGroup(func(_ *cobra.Command, a *archive.Archive, args []string) (outcome, error) {
			return outcome{text: func(w io.Writer) {
				fmt.Fprintf(w, "Group %s has a new key for later imports. The removed keys still open what was imported before.\n", display.QuoteIfOdd(args[0]))
			}}, a.RemoveMembers(args[0], args[1:]...)
		}),
	}
}

func (f *archiveFlags) ageKeysCommand() *cobra.Command {
	var member connect.MemberFlag
	cmd := &cobra.Command{
		Use:     "age-keys GROUP",
		Short:   "Print a group's secret keys, with which the age program decrypts its items",
		Long:    "They open every file that the group has now. Keep them as you would the files.",
		Example: "  auditmesh archive group age-keys trial --member-key ada.key",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			keys, err := keysIn(cmd, f, member, args[0])
			if err != nil {
				return err
			}
			return display.Show(cmd, keys.AgeIdentities(), func(w io.Writer) { fmt.Fprintln(w, strings.Join(keys.AgeIdentities(), "\n")) })
		},
	}
	member.Add(cmd)
	return cmd
}
