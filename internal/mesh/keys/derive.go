package keys

// Derive returns a symmetric key for some purpose. It reveals nothing of the
// secret's other keys.
func (s *Secret) Derive(purpose string, size int) []byte {
	return derive(s.seed, "symmetric/"+purpose, size)
}
