package provider

import (
	"encoding/json"
	"fmt"
	"path/filepath"

	"github.com/auditmesh/auditmesh/internal/provider/fault"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

// readNote decodes a JSON file of Config.Notes. If there is none, it leaves value alone.
func (s *Server) readNote(name string, value any) error { return readNote(s.config.Notes, name, value) }

func readNote(notes, name string, value any) error {
	if notes == "" {
		return nil
	}
	path := filepath.Join(notes, name)
	data, err := osfile.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(data, value)
	}
	if fault.IgnoreMissing(err) != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// writeNote replaces a JSON file of Config.Notes, if there is such a folder.
func (s *Server) writeNote(name string, value any) error {
	if s.config.Notes == "" {
		return nil
	}
	data, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(s.config.Notes, name), data)
}

// saveNotes saves what has changed since the last call.
func (s *Server) saveNotes() {
	s.saveTraffic()
	s.saveJobInputs()
	s.expireFetched()
	s.saveDamage()
	s.saveUnproved()
}
