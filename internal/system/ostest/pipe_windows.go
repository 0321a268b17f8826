package ostest

import "errors"

// MakePipe fails, since a folder cannot hold a named pipe here.
func MakePipe(string) error { return errors.ErrUnsupported }
