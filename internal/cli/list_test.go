package cli

import (
	"strings"
	"testing"
)

func TestAListOfRelaysKeepsEveryLine(t *testing.T) {
	for command, flag := range map[string]string{"archive policy": "relays", "provider serve": "relay"} {
		for _, typed := range []string{"a:1,b:2", "a:1, b:2,", "a:1\nb:2", "a:1\r\n\r\nb:2\r\n"} {
			cmd, _, _ := Root().Find(strings.Fields(command))
			if err := cmd.Flags().Set(flag, typed); err != nil || cmd.Flag(flag).Value.String() != "[a:1,b:2]" {
				t.Errorf("%s --%s %q gave %v, %v", command, flag, typed, cmd.Flag(flag).Value, err)
			}
		}
	}
}
