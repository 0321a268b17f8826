package archive

func inMemory(string) bool { return false }
