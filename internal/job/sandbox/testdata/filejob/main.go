// Command filejob uses its input as a file.
package main

import (
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"strconv"
	"syscall"
)

func main() {
	f, err := os.Open("/input")
	switch {
	case err != nil:
		fmt.Println(err)
	case len(os.Args) > 1:
		seed, _ := strconv.ParseUint(os.Args[1], 10, 64)
		copyRanges(f, seed)
	default:
		describe(f)
	}
}

// copyRanges prints ranges that it reads in three ways, each after a line with its offset and length.
func copyRanges(f *os.File, seed uint64) {
	r, consumed := rand.New(rand.NewPCG(seed, 0)), int64(0)
	size, _ := f.Seek(0, io.SeekEnd)
	for range 100 {
		offset, p, n := r.Int64N(size+10), make([]byte, r.IntN(1<<r.IntN(20))), 0
		switch r.IntN(3) {
		case 0:
			n, _ = f.ReadAt(p, offset)
		case 1:
			_, _ = f.Seek(offset-size, io.SeekEnd)
			n, _ = f.Read(p)
		case 2:
			n, _ = os.Stdin.Read(p)
			offset, consumed = consumed, consumed+int64(n)
		}
		fmt.Printf("%d %d\n%s", offset, len(p), p[:n])
	}
}

func describe(f *os.File) {
	info, _ := f.Stat()
	stat := info.Sys().(*syscall.Stat_t)
	fmt.Println(info.Size(), info.Mode().IsRegular(), info.ModTime().Unix(), stat.Ino, stat.Nlink)
	fmt.Println(os.ReadDir("/"))
	fmt.Println(os.ReadFile("/etc/passwd"))
	fmt.Println(os.Readlink("input"))
	fmt.Println(f.Seek(-1, io.SeekStart))
	fmt.Println(f.Write([]byte("x")))
	for _, err := range []error{os.WriteFile("input", nil, 0), os.WriteFile("new", nil, 0), os.Remove("input"), os.Mkdir("new", 0), f.Truncate(0), f.Sync()} {
		fmt.Println(err)
	}
	for opened := 0; ; opened++ {
		if _, err := syscall.Open("/input", syscall.O_RDONLY, 0); err != nil {
			fmt.Println(opened, err)
			return
		}
	}
}
