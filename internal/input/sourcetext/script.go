// Package sourcetext analyzes and edits the source text of a workload, without running it.
package sourcetext

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"go.starlark.net/syntax"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"lakemoor.example/crashcut/internal/model/trace"
)

// Script is the parsed source of a workload. It is empty for a trace that was not recorded from a script.
type Script struct {
	main  string
	files map[string]*file
	// indexWriters caches the result of findWriters.
	indexWriters func() map[global][]syntax.Stmt
}

type file struct {
	name  string
	tree  *syntax.File
	lines []string
}

// parsedWorkload is an argument of ParseWorkload with its result.
type parsedWorkload struct {
	files  map[string][]byte
	script *Script
}

// latestWorkload serves the many calls of ParseWorkload that describe the findings of one trace.
var latestWorkload atomic.Pointer[parsedWorkload]

// ParseWorkload parses the files of workload. It omits a file with a syntax error, which cannot have been recorded.
// The result is immutable, and the caller must not modify the content of a file afterwards.
func ParseWorkload(workload trace.Workload) *Script {
	latest := latestWorkload.Load()
	if latest != nil && latest.script.main == workload.Main && maps.EqualFunc(latest.files, workload.Files, bytes.Equal) {
		return latest.script
	}
	s := &Script{main: workload.Main, files: map[string]*file{}}
	s.indexWriters = sync.OnceValue(s.findWriters)
	for name, content := range workload.Files {
		content, _, _ = transform.Bytes(unicode.BOMOverride(transform.Nop), content)
		content = bytes.ReplaceAll(bytes.ReplaceAll(content, []byte("\r\n"), []byte("\n")), []byte("\r"), []byte("\n"))
		if tree, err := (&syntax.FileOptions{}).Parse(name, content, 0); err == nil {
			s.files[name] = &file{name, tree, strings.Split(string(content), "\n")}
		}
	}
	latestWorkload.Store(&parsedWorkload{maps.Clone(workload.Files), s})
	return s
}

// ListIdentifiers returns the identifiers of the innermost statement at a line, without keyword
// arguments and nested statements. Comments, layout and the values of literals do not change the result.
func (s *Script) ListIdentifiers(fileName string, line int) []string {
	f := s.files[fileName]
	if f == nil {
		return nil
	}
	enclosing := listEnclosingStatements(f.tree.Stmts, line)
	if len(enclosing) == 0 {
		return nil
	}
	var names []string
	statement := enclosing[len(enclosing)-1]
	syntax.Walk(statement, func(node syntax.Node) bool {
		switch node := node.(type) {
		case syntax.Stmt:
			return node == statement
		case *syntax.BinaryExpr:
			return node.Op != syntax.EQ
		case *syntax.Ident:
			names = append(names, node.Name)
		}
		return true
	})
	return names
}

// CountEarlierCopies returns the number of statements before the one at a line, in the same top-level statement, for which
// ListIdentifiers has the same result.
func (s *Script) CountEarlierCopies(fileName string, line int) (count int) {
	f := s.files[fileName]
	if f == nil {
		return 0
	}
	enclosing, identifiers := listEnclosingStatements(f.tree.Stmts, line), s.ListIdentifiers(fileName, line)
	if len(enclosing) == 0 {
		return 0
	}
	ownStart := syntax.Start(enclosing[len(enclosing)-1])
	syntax.Walk(enclosing[0], func(node syntax.Node) bool {
		statement, isStatement := node.(syntax.Stmt)
		if isStatement && syntax.Start(statement).Line < ownStart.Line &&
			slices.Equal(s.ListIdentifiers(fileName, int(syntax.Start(statement).Line)), identifiers) {
			count++
		}
		return isStatement
	})
	return count
}

// listEnclosingStatements returns the statements that contain line, outermost first.
func listEnclosingStatements(block []syntax.Stmt, line int) []syntax.Stmt {
	for _, statement := range block {
		if start, end := statement.Span(); int(start.Line) <= line && line <= int(end.Line) {
			enclosing := []syntax.Stmt{statement}
			for _, inner := range listBlocks(statement) {
				enclosing = append(enclosing, listEnclosingStatements(inner, line)...)
			}
			return enclosing
		}
	}
	return nil
}

func listBlocks(statement syntax.Stmt) [][]syntax.Stmt {
	switch statement := statement.(type) {
	case *syntax.DefStmt:
		return [][]syntax.Stmt{statement.Body}
	case *syntax.ForStmt:
		return [][]syntax.Stmt{statement.Body}
	case *syntax.WhileStmt:
		return [][]syntax.Stmt{statement.Body}
	case *syntax.IfStmt:
		return [][]syntax.Stmt{statement.True, statement.False}
	}
	return nil
}
