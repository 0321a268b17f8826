package connect

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/client"
)

// A MemberFlag is the value of --member-key.
type MemberFlag struct{ Path string }

// Add adds the flag to cmd.
func (f *MemberFlag) Add(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.Path, "member-key", "", "key `file` of a member of a group, for its private folders")
}

// Load returns the key, or nil if none was given.
func (f *MemberFlag) Load() (*client.Key, error) {
	if f.Path == "" {
		return nil, nil
	}
	key, err := client.LoadKey(f.Path)
	if err != nil {
		return nil, fmt.Errorf("the member's key: %w", err)
	}
	return key, nil
}
