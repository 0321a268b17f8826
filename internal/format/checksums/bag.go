package checksums

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/text/encoding/ianaindex"

	"github.com/auditmesh/auditmesh/internal/system/userfile"
)

// BagDeclaration is the file that makes a folder a bag.
const BagDeclaration = "bagit.txt"

const (
	fetchFile  = "fetch.txt"
	payloadDir = "data/"
)

var (
	manifestName = regexp.MustCompile(`^(tag)?manifest-(.+)\.txt$`)
	// bagLine is that of RFC 8493, section 2.1.3. Many bags were made with md5sum, which may put a star before the path.
	bagLine = regexp.MustCompile(`^[ \t]*([^ \t]+)(?: \*|[ \t]+)(.+)$`)
	// fetchLine is that of section 2.2.3.
	fetchLine = regexp.MustCompile(`^[ \t]*[^ \t]+[ \t]+(?:-|\d+)[ \t]+(.+)$`)
	// From version 1.0 on, a path has these three characters encoded. Earlier tools encoded only the first two.
	pathDecoder    = strings.NewReplacer("%0A", "\n", "%0a", "\n", "%0D", "\r", "%0d", "\r", "%25", "%")
	oldPathDecoder = strings.NewReplacer("%0A", "\n", "%0a", "\n", "%0D", "\r", "%0d", "\r")
)

// IsBagFile reports whether a name is that of a bag's declaration or of one of its manifests.
func IsBagFile(name string) bool { return name == BagDeclaration || manifestName.MatchString(name) }

// A bag is one that is being read.
type bag struct {
	*Manifest
	folder fs.FS
	old    bool // of a version before 1.0
	// info is the name of the file with the payload's size.
	info   string
	decode func(io.Reader) io.Reader
}

// ReadBag reads the tag files of a bag. The bag is valid if every file then passes its Check, none is Missing, and CheckTotals agrees.
func ReadBag(folder fs.FS) (*Manifest, error) {
	b := &bag{Manifest: newManifest(), folder: folder, info: "bag-info.txt", decode: func(r io.Reader) io.Reader { return r }}
	b.needsChecksum = func(name string) bool { return strings.HasPrefix(name, payloadDir) }
	if err := b.readDeclaration(); err != nil {
		return nil, err
	}
	if info, err := fs.Lstat(folder, "data"); err != nil || !info.IsDir() {
		return nil, errors.New("the bag has no folder data, and a link to one would not be imported")
	}
	files, err := fs.ReadDir(folder, ".")
	if err != nil {
		return nil, err
	}
	var payloadManifests []string
	for _, file := range files {
		parts := manifestName.FindStringSubmatch(file.Name())
		if parts == nil {
			continue
		}
		if err := b.readManifest(file.Name(), parts[2], parts[1] == ""); err != nil {
			return nil, err
		} else if parts[1] == "" {
			payloadManifests = append(payloadManifests, file.Name())
		}
	}
	if len(payloadManifests) == 0 {
		return nil, errors.New("the bag has no payload manifest, such as manifest-sha256.txt")
	}
	return b.Manifest, errors.Join(b.checkAgree(payloadManifests), b.checkFetched(), b.readOxum())
}

// eachLine visits the lines of a tag file.
func (b *bag) eachLine(name string, visit func(line string) error) error {
	if info, err := fs.Stat(b.folder, name); err == nil && !info.Mode().IsRegular() { // opening a pipe would wait
		return fmt.Errorf("%s is not a file", name)
	}
	file, err := b.folder.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := eachLine(b.decode(file), visit); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

// tags returns the values in a tag file, by their labels in lower case. It passes over the lines that continue a value.
func (b *bag) tags(name string) (map[string]string, error) {
	tags := map[string]string{}
	return tags, b.eachLine(name, func(line string) error {
		label, value, found := strings.Cut(line, ":")
		if continues := line[0] == ' ' || line[0] == '\t'; continues && len(tags) > 0 {
			return nil
		} else if !found {
			return fmt.Errorf("%.100q is not a label, a colon and a value", line)
		} else if name == BagDeclaration {
			if err := checkDeclared(label); err != nil {
				return err
			}
		}
		tags[strings.ToLower(strings.TrimSpace(label))] = strings.TrimSpace(value)
		return nil
	})
}

// checkDeclared follows section 2.1.1, which fixes the form of bagit.txt.
func checkDeclared(label string) error {
	switch {
	case slices.ContainsFunc([]string{"\ufeff", "\xff\xfe", "\xfe\xff"}, func(mark string) bool { return strings.HasPrefix(label, mark) }):
		return errors.New("it begins with a byte-order mark, which BagIt forbids there; save it as plain UTF-8")
	case strings.TrimRight(label, " \t") != label:
		return fmt.Errorf("%.100q has a blank before its colon, which BagIt forbids there", label)
	}
	return nil
}

func (b *bag) readDeclaration() error {
	tags, err := b.tags(BagDeclaration)
	if errors.Is(err, fs.ErrNotExist) {
		return errors.New("it is no bag, since it has no " + BagDeclaration)
	} else if err != nil {
		return err
	}
	version, charset := tags["bagit-version"], tags["tag-file-character-encoding"]
	if b.old = slices.Contains([]string{"0.93", "0.94", "0.95", "0.96", "0.97"}, version); !b.old && version != "1.0" {
		return fmt.Errorf("%s: BagIt-Version is %q, and this program reads 0.93 to 1.0", BagDeclaration, version)
	}
	if b.old && version < "0.96" {
		b.info = "package-info.txt"
	}
	if plainWord(charset) == "utf8" {
		b.decode = userfile.Text // which passes names that are not UTF-8 through as they are
		return nil
	}
	encoding, err := ianaindex.IANA.Encoding(charset)
	if err != nil || encoding == nil {
		return fmt.Errorf("%s: Tag-File-Character-Encoding is %q, which this program does not know", BagDeclaration, charset)
	}
	b.decode = func(r io.Reader) io.Reader { return encoding.NewDecoder().Reader(r) }
	return nil
}

func (b *bag) readManifest(name, algorithmName string, ofPayload bool) error {
	a := algorithmNamed(algorithmName)
	if a == nil {
		return fmt.Errorf("%s cannot be checked; this program knows %s", name, knownAlgorithms)
	}
	listed := map[string]bool{}
	return b.eachLine(name, func(line string) error {
		parts := bagLine.FindStringSubmatch(line)
		if parts == nil {
			return fmt.Errorf("%.100q is not a checksum and then a path", line)
		}
		sum, err := parseChecksum(parts[1], a)
		if err != nil {
			return err
		}
		sum.from = name
		path := b.decodePath(strings.TrimPrefix(parts[2], "./"))
		if ofPayload != strings.HasPrefix(path, payloadDir) || slices.Contains(strings.Split(path, "/"), "..") {
			return fmt.Errorf("%q does not belong here: a payload manifest lists the files in data/, and a tag manifest the bag's others", path)
		}
		if listed[path] && !b.old {
			return fmt.Errorf("%q is listed twice", path)
		}
		listed[path] = true
		return b.add(path, sum)
	})
}

// decodePath follows the RFC, unless only another spelling names a file. Widely used tools do not encode a percent sign, and editors leave blanks.
func (b *bag) decodePath(path string) string {
	strict, lax := pathDecoder.Replace(path), oldPathDecoder.Replace(path)
	if b.old {
		strict, lax = lax, strict
	}
	trimmed := strings.TrimRight(strict, " \t")
	if trimmed == path && lax == path {
		return path
	}
	for _, spelling := range []string{strict, lax, path, trimmed} {
		if _, err := fs.Lstat(b.folder, spelling); err == nil {
			return spelling
		}
	}
	return strict
}

// checkAgree fails unless each payload manifest lists each file, as version 1.0 requires.
func (b *bag) checkAgree(manifests []string) error {
	for _, path := range b.Missing() {
		for _, name := range manifests {
			listed := slices.ContainsFunc(b.entries[path].sums, func(sum checksum) bool { return sum.from == name })
			if !listed && !b.old && strings.HasPrefix(path, payloadDir) {
				return fmt.Errorf("%s lacks %q, which another of the bag's manifests lists", name, path)
			}
		}
	}
	return nil
}

// checkFetched fails unless a payload manifest lists each file of fetch.txt. One that was never fetched is then Missing.
func (b *bag) checkFetched() error {
	err := b.eachLine(fetchFile, func(line string) error {
		parts := fetchLine.FindStringSubmatch(line)
		if parts == nil {
			return fmt.Errorf("%.100q is not a URL, a length and a path", line)
		}
		path := strings.TrimPrefix(parts[1], "./")
		if b.old { // where a slash stood for the bag's folder
			path = strings.TrimPrefix(path, "/")
		}
		switch path = b.decodePath(path); {
		case !strings.HasPrefix(path, payloadDir) || slices.Contains(strings.Split(path, "/"), ".."):
			return fmt.Errorf("%q is not the path of a file in data/", parts[1])
		case b.find(path) == nil:
			return fmt.Errorf("%q is part of the payload, and no manifest lists it", path)
		}
		return nil
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// An oxum is the size of a payload.
type oxum struct{ bytes, files uint64 }

func (b *bag) readOxum() error {
	tags, err := b.tags(b.info)
	text, stated := tags["payload-oxum"]
	if errors.Is(err, fs.ErrNotExist) || err == nil && !stated {
		return nil
	} else if err != nil {
		return err
	}
	bytesText, filesText, _ := strings.Cut(text, ".")
	bytes, errBytes := strconv.ParseUint(bytesText, 10, 64)
	files, errFiles := strconv.ParseUint(filesText, 10, 64)
	if errBytes != nil || errFiles != nil {
		return fmt.Errorf("%s: Payload-Oxum is %q, and not a number of bytes, a dot and a number of files", b.info, text)
	}
	b.oxum, b.oxumFrom = &oxum{bytes, files}, b.info
	return nil
}

// CheckTotals fails if a bag states another size for its payload than the checked files have.
func (m *Manifest) CheckTotals() error {
	if m.oxum == nil {
		return nil
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	var found oxum
	for path, e := range m.entries {
		if strings.HasPrefix(path, payloadDir) && e.foundAs != "" {
			found = oxum{found.bytes + e.size, found.files + 1}
		}
	}
	if found != *m.oxum {
		return fmt.Errorf("%s says that the payload has %d bytes in %d files, and it has %d in %d", m.oxumFrom, m.oxum.bytes, m.oxum.files, found.bytes, found.files)
	}
	return nil
}
