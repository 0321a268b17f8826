package archive

// HasFate reports whether starting again knows what to do with a kind of record.
func HasFate(kind uint8) bool { return fates[kind] != 0 }
