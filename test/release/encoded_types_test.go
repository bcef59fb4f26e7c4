package release

import (
	"bytes"
	"encoding/json"
	"fmt"
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/test/testutil"
)

const modulePrefix = "lakemoor.example/crashcut/"

// listedPackage is the output of go list.
type listedPackage struct {
	ImportPath, Dir, Export string
	GoFiles, Imports        []string
}

// typeDescription is a set of lines, one for each kind of unit and each field of an encoded type.
type typeDescription struct {
	lines     map[string]bool
	isVisited map[string]bool
}

// describeEncodedTypes returns the sorted description of all that workers and targets exchange: the kinds of units, the
// messages of the target protocol, and the values that they pass to package codec or read from blobs.
func describeEncodedTypes(t *testing.T) []string {
	output := testutil.RequireValue(exec.CommandContext(t.Context(), "go", "list", "-export", "-deps", "-json=ImportPath,Dir,Export,GoFiles,Imports",
		modulePrefix+"internal/job/analysis", modulePrefix+"sdk/target").Output())(t)
	packages := map[string]listedPackage{}
	for decoder := json.NewDecoder(bytes.NewReader(output)); decoder.More(); {
		var listed listedPackage
		if err := decoder.Decode(&listed); err != nil {
			t.Fatal(err)
		}
		packages[listed.ImportPath] = listed
	}
	fileSet := token.NewFileSet()
	config := types.Config{Importer: importer.ForCompiler(fileSet, "gc", func(path string) (io.ReadCloser, error) {
		return os.Open(packages[path].Export)
	})}
	description := typeDescription{map[string]bool{}, map[string]bool{}}
	for _, listed := range packages {
		if !slices.Contains(listed.Imports, modulePrefix+"internal/base/codec") && !slices.Contains(listed.Imports, modulePrefix+"internal/job") {
			continue
		}
		var files []*ast.File
		for _, name := range listed.GoFiles {
			files = append(files, testutil.RequireValue(parser.ParseFile(fileSet, filepath.Join(listed.Dir, name), nil, 0))(t))
		}
		info := &types.Info{Types: map[ast.Expr]types.TypeAndValue{}, Defs: map[*ast.Ident]types.Object{}}
		testutil.RequireValue(config.Check(listed.ImportPath, fileSet, files, info))(t)
		description.addPackage(info)
	}
	return slices.Sorted(maps.Keys(description.lines))
}

func (d typeDescription) addPackage(info *types.Info) {
	for _, object := range info.Defs {
		switch object := object.(type) {
		case *types.Const:
			if name := formatType(object.Type()); strings.HasPrefix(name, "internal/job.Kind[") {
				d.lines[fmt.Sprintf("unit %s %s", object.Val(), name)] = true
				d.addType(object.Type().(*types.Named).TypeArgs().At(0))
			}
		case *types.TypeName:
			name := formatType(object.Type())
			if strings.HasPrefix(name, "internal/job/protocol.") && object.Exported() || name == "internal/job.Spec" || name == "internal/job.Result" {
				d.addType(object.Type())
			}
		}
	}
	for expression := range info.Types {
		if call, isCall := expression.(*ast.CallExpr); isCall && len(call.Args) > 0 {
			if name := types.ExprString(call.Fun); strings.HasPrefix(name, "codec.") || name == "job.DecodeBlob" {
				d.addType(info.TypeOf(call.Args[len(call.Args)-1]))
			}
		}
	}
}

// addType adds the fields that an encoder visits in a value of the type root.
func (d typeDescription) addType(root types.Type) {
	root = types.Unalias(root)
	name := formatType(root)
	named, isNamed := root.(*types.Named)
	if d.isVisited[name] || isNamed && (named.Obj().Pkg() == nil || !strings.HasPrefix(named.Obj().Pkg().Path(), modulePrefix)) {
		return
	}
	d.isVisited[name] = true
	switch underlying := root.Underlying().(type) {
	case *types.Struct:
		for index := range underlying.NumFields() {
			if field := underlying.Field(index); field.Exported() || field.Embedded() || underlying.Tag(index) != "" {
				d.lines[strings.TrimSpace(fmt.Sprintf("field %s.%s %s %s", name, field.Name(), formatType(field.Type()), underlying.Tag(index)))] = true
				d.addType(field.Type())
			}
		}
		return
	case *types.Interface:
		return
	case *types.Map:
		d.addType(underlying.Key())
		d.addType(underlying.Elem())
	case interface{ Elem() types.Type }:
		d.addType(underlying.Elem())
	}
	if isNamed {
		d.lines[fmt.Sprintf("type %s %s", name, formatType(root.Underlying()))] = true
	}
}

func formatType(value types.Type) string {
	return strings.ReplaceAll(types.TypeString(value, nil), modulePrefix, "")
}
