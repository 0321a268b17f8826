// Folders uses its file system in the way that its first argument names.
package main

import (
	"crypto/rand"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"
)

func main() {
	switch os.Args[1] {
	case "probe":
		probe()
	case "copy":
		_, _ = io.Copy(os.Stdout, os.Stdin)
		_ = os.CopyFS("/out", os.DirFS("/in"))
	case "fill":
		file, _ := os.Create("/tmp/full")
		for {
			_, _ = file.Write(make([]byte, 1000)) // an error would not stop it
		}
	case "link":
		if os.Symlink("/input", "/out/link") != nil {
			os.Exit(1)
		}
	}
}

func probe() {
	fmt.Println(os.Args, os.Environ(), rand.Text())
	for _, name := range []string{"/out/z", "/out/b", "/tmp/t", "/out/../x", "/out/../../x", "/in/a", "/input", "/out/a\\b", "/out/none/x", "/out/z/x", "/out"} {
		fmt.Println(os.WriteFile(name, []byte(name), 0o666))
	}
	fmt.Println(os.MkdirAll("/out/b.d/empty", 0o777), os.Rename("/tmp/t", "/out/b.d/t"), os.Rename("/out/b.d", "/out/b.d/empty/x"))
	fmt.Println(os.Rename("/in/a", "/out/a"), os.Rename("/out", "/tmp/o"), os.Remove("/out/b.d"), os.Remove("/tmp"), os.Remove("/in/a"))
	fmt.Println(os.Symlink("/input", "/out/s"), os.Link("/out/z", "/out/h"), os.Chtimes("/out/z", time.Unix(5, 0), time.Unix(5, 0)))
	file, _ := os.OpenFile("/out/z", os.O_WRONLY|os.O_APPEND, 0)
	fmt.Println(file.Truncate(3))
	fmt.Println(file.WriteString("!"))
	fmt.Println(file.Read(make([]byte, 1)))
	_ = filepath.Walk("/", func(name string, info fs.FileInfo, err error) error {
		fmt.Println(name, info.IsDir(), info.Size(), info.Sys().(*syscall.Stat_t).Ino, info.ModTime().UnixNano(), err)
		return nil
	})
	folder, _ := os.Open("/out")
	fmt.Println(folder.Readdirnames(0))
}
