package files

import "testing"

// Windows opens "Program Files" for "PROGRA~1", which no comparison of the two names shows.
func TestAFolderIsNotEnteredUnderASecondName(t *testing.T) {
	tree, err := openTarget(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer tree.close()
	dir, err := tree.enter("Program Files", 0o700)
	if err != nil {
		t.Fatal(err)
	}
	if tree.claim(dir.Root, "PROGRA~1") {
		t.Error("the files of two folders would be mixed")
	}
}
