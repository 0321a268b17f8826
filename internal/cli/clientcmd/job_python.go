package clientcmd

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/auditmesh/auditmesh/client"
)

const (
	// defaultPython is the folder that 'make python-runtime' builds, and the path under which an archive publishes it.
	defaultPython = "python-runtime"
	// pythonHome is where a job has the standard library, under /in.
	pythonHome   = ".python"
	pythonMemory = 256 << 20
)

func isPython(module string) bool { return filepath.Ext(module) == ".py" }

// usePython turns a job whose module is a Python script into one that runs the interpreter. It returns the files that this adds.
func usePython(j *client.Job, script string, sources jobSources, runtime string) ([]client.JobFile, error) {
	files := []client.JobFile{{Name: filepath.Base(script), Data: j.Module}, {Name: pythonHome + "/lib/python311.zip"}}
	var err error
	if j.Module, err = sources.runtimeFile(runtime, "python.wasm"); err == nil {
		files[1].Data, err = sources.runtimeFile(runtime, "python.zip")
	}
	if err != nil {
		return nil, fmt.Errorf("the Python runtime %q: %w; the archive publishes it, or 'make python-runtime' builds a folder for --python", runtime, err)
	}
	j.Args = slices.Concat([]string{"/in/" + files[0].Name}, j.Args)
	j.Env = []string{"PYTHONHOME=/in/" + pythonHome, "PYTHONDONTWRITEBYTECODE=1", "PYTHONUTF8=1"}
	j.MemoryBytes = cmp.Or(j.MemoryBytes, pythonMemory)
	return files, nil
}
