package request

import (
	"reflect"
	"testing"
)

// Released daemons refuse a message with a field that they do not know, and volunteers upgrade late.
func TestTheListOfRelaysHasOnlyItsReleasedField(t *testing.T) {
	for field := range reflect.TypeFor[Relays]().Fields() {
		if field.Tag.Get("json") != "hosts" {
			t.Errorf("with %s, a released daemon gets no relays", field.Name)
		}
	}
}
