// Package option has the kinds of flag that commands share, such as sizes and lists. It also fills flags
// from the environment and the config file.
package option

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"

	"github.com/auditmesh/auditmesh/internal/system/userfile"
)

const maxConfigBytes = 1 << 20

// NoSetting annotates a flag that says what to change. A setting of that name is meant for another command.
const NoSetting = "no-setting"

// ApplySettings fills the flags that were not given from the environment and
// the config file, so that commands only ever read flags.
func ApplySettings(cmd *cobra.Command) error {
	return ApplySettingsFrom(cmd, cmp.Or(cmd.Flag("config").Value.String(), fromEnvironment("config")))
}

// ApplySettingsFrom is ApplySettings with the config file at path.
func ApplySettingsFrom(cmd *cobra.Command, path string) error {
	file, err := ReadSettings(cmd.Root(), path)
	if err != nil {
		return fmt.Errorf("config file %s: %w", path, err)
	}
	var errs []error
	cmd.Flags().VisitAll(func(f *pflag.Flag) {
		if _, typedOnly := f.Annotations[NoSetting]; typedOnly || f.Changed || f.Name == "version" {
			return
		}
		values := file[f.Name]
		if value := fromEnvironment(f.Name); value != "" {
			values = setting{value}
		}
		if _, isList := f.Value.(pflag.SliceValue); isList && len(values) == 1 {
			values = strings.Fields(values[0])
		} else if !isList && len(values) > 1 {
			errs = append(errs, fmt.Errorf("config file %s: %s takes one value, not a list", path, f.Name))
		}
		for _, value := range values {
			if home, err := os.UserHomeDir(); err == nil && strings.HasPrefix(value, "~/") { // as a shell would for a flag
				value = home + value[1:]
			}
			if !shortens(f, value) {
				errs = append(errs, cmd.Flags().Set(f.Name, value))
			}
		}
	})
	return errors.Join(errs...)
}

func fromEnvironment(flag string) string {
	return os.Getenv("AUDITMESH_" + strings.ToUpper(strings.ReplaceAll(flag, "-", "_")))
}

// A setting is a flag's value, or its values, as they were typed. Read as YAML's
// numbers, a budget of 2500.00 would lose its cents, and payee 0012 would be 10.
type setting []string

func (s *setting) UnmarshalYAML(node *yaml.Node) error {
	if node.Kind == yaml.ScalarNode {
		*s = setting{node.Value}
		return nil
	}
	return node.Decode((*[]string)(s))
}

// ReadSettings returns the values in a config file, by flag. It refuses a flag that no command has.
func ReadSettings(root *cobra.Command, path string) (file map[string]setting, err error) {
	if path == "" {
		return nil, nil
	}
	data, err := userfile.ReadText(path, maxConfigBytes)
	if err != nil {
		return nil, err
	}
	// A file that was joined from pieces has several YAML documents, and all of them count.
	file = map[string]setting{}
	for documents := yaml.NewDecoder(bytes.NewReader(data)); ; {
		var piece map[string]setting
		err := documents.Decode(&piece)
		if errors.Is(err, io.EOF) {
			return file, nil
		} else if err != nil {
			return nil, fmt.Errorf("each line must be a flag's name, a colon, a space and a value: %w", err)
		}
		for _, key := range slices.Sorted(maps.Keys(piece)) {
			if !hasFlag(root, key) {
				return nil, fmt.Errorf("no command has a flag named %q", key)
			}
			if _, twice := file[key]; twice {
				return nil, fmt.Errorf("%s is already defined, before a line of three dashes", key)
			}
			file[key] = piece[key]
		}
	}
}

func hasFlag(cmd *cobra.Command, name string) bool {
	for _, sub := range cmd.Commands() {
		if hasFlag(sub, name) {
			return true
		}
	}
	return cmd.Flag(name) != nil
}
