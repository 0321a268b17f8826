package cli

// unixOnly lists the top-level commands that refuse to run on Windows.
var unixOnly = []string{"archive", "auditor", "demo", "repair"}
