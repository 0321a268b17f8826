package rules

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestAnUnknownVersionGetsTheNearestRow(t *testing.T) {
	for version, want := range map[uint64]uint64{0: 1, 1: 1, Newest: Newest, Last(): Last(), Last() + 1: Last()} {
		if got := Of(version).Version; got != want || Known(version) != (version == want) {
			t.Errorf("version %d gets row %d, and Known says %v", version, got, Known(version))
		}
	}
}

// The history checker and the experiments keep their own code.
func TestOnlyThisPackageComparesVersionsWithNumbers(t *testing.T) {
	files, fset := 0, token.NewFileSet()
	for _, root := range []string{"../../../internal", "../../../client", "../../../cmd"} {
		err := filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
				return err
			}
			file, err := parser.ParseFile(fset, path, nil, parser.SkipObjectResolution)
			if err != nil {
				return err
			}
			files++
			for _, at := range comparisons(file) {
				t.Errorf("%s compares a version of the rules with a number; give the table a field", fset.Position(at))
			}
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	if files < 100 {
		t.Errorf("only %d files were read", files)
	}
}

func TestComparisonsAreFound(t *testing.T) {
	for code, want := range map[string]int{
		"_ = c.Params.Rules >= 7":             1,
		"_ = 5 > rules":                       1,
		"_ = c.Rules().Version == 7":          1,
		"_ = p.Rules < first":                 1,
		"switch p.Rules { case 7: }":          1,
		"_ = p.Rules < old.Rules":             0,
		"_ = p.Rules < score.NewestRules":     0,
		"_ = status.Rules != 0 && count >= 7": 0,
	} {
		file, err := parser.ParseFile(token.NewFileSet(), "", "package p; const first = 5; func f() {"+code+"}", parser.SkipObjectResolution)
		if err != nil {
			t.Fatal(err)
		}
		if got := len(comparisons(file)); got != want {
			t.Errorf("%d comparisons are found in %s", got, code)
		}
	}
}

// comparisons returns where a file compares a version with a number other than 0, or with one of its own constants.
func comparisons(file *ast.File) (found []token.Pos) {
	constants := constantsOf(file)
	isNumber := func(e ast.Expr) bool {
		switch e := e.(type) {
		case *ast.BasicLit:
			return e.Kind == token.INT && e.Value != "0"
		case *ast.Ident:
			return slices.Contains(constants, e.Name)
		}
		return false
	}
	ast.Inspect(file, func(n ast.Node) bool {
		switch n := n.(type) {
		case *ast.BinaryExpr:
			compares := n.Op.Precedence() == token.EQL.Precedence()
			if compares && (isVersion(n.X) && isNumber(n.Y) || isVersion(n.Y) && isNumber(n.X)) {
				found = append(found, n.Pos())
			}
		case *ast.SwitchStmt:
			if isVersion(n.Tag) {
				found = append(found, n.Pos())
			}
		}
		return true
	})
	return found
}

func constantsOf(file *ast.File) (names []string) {
	ast.Inspect(file, func(n ast.Node) bool {
		if decl, ok := n.(*ast.GenDecl); ok && decl.Tok == token.CONST {
			for _, spec := range decl.Specs {
				for _, name := range spec.(*ast.ValueSpec).Names {
					names = append(names, name.Name)
				}
			}
		}
		return true
	})
	return names
}

func isVersion(e ast.Expr) bool {
	switch e := e.(type) {
	case *ast.Ident:
		return e.Name == "rules"
	case *ast.CallExpr:
		return isVersion(e.Fun)
	case *ast.SelectorExpr:
		return e.Sel.Name == "Rules" || e.Sel.Name == "Row" || e.Sel.Name == "Version" && isVersion(e.X)
	}
	return false
}
