package sourcetext

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"go.starlark.net/syntax"

	"lakemoor.example/crashcut/internal/result/report"
)

// Insertion adds one statement to a script. It is comparable.
type Insertion struct {
	Edit report.SourceEdit
	// Description is the instruction for a developer.
	Description string
	// Precedence orders the insertions at one position, the highest first. It is even for a barrier.
	Precedence int
}

// IsBarrier reports whether the statement is a call of barrier.
func (i Insertion) IsBarrier() bool { return i.Precedence%2 == 0 }

// InsertBefore returns the insertion of the simple statement code before s.
func (s Statement) InsertBefore(code string) Insertion {
	start := syntax.Start(s.node)
	edit := report.SourceEdit{File: s.file.name, Line: int(start.Line), Column: int(start.Col), Text: code + "; "}
	if indentation, isAlone := s.getIndentation(); isAlone {
		edit.Column, edit.Text = 1, indentation+code+"\n"
	}
	return s.newInsertion(edit, code, "before")
}

// InsertAfter returns the insertion of the simple statement code after s, or false if s does not continue there.
func (s Statement) InsertAfter(code string) (Insertion, bool) {
	switch node := s.node.(type) {
	case *syntax.ReturnStmt:
		return Insertion{}, false
	case *syntax.BranchStmt:
		if node.Token != syntax.PASS {
			return Insertion{}, false
		}
	}
	end := getEnd(s.node)
	edit := report.SourceEdit{File: s.file.name, Line: int(end.Line), Column: int(end.Col), Text: "; " + code}
	if indentation, isAlone := s.getIndentation(); isAlone {
		edit.Column, edit.Text = utf8.RuneCountInString(s.file.lines[end.Line-1])+1, "\n"+indentation+code
	}
	return s.newInsertion(edit, code, "after"), true
}

// getIndentation returns the text before s on its first line, and whether no other statement shares a line with s.
func (s Statement) getIndentation() (indentation string, isAlone bool) {
	start, end := syntax.Start(s.node), getEnd(s.node)
	indentation = string([]rune(s.file.lines[start.Line-1])[:start.Col-1])
	rest := strings.TrimLeft(string([]rune(s.file.lines[end.Line-1])[end.Col-1:]), " \t;")
	return indentation, strings.TrimSpace(indentation) == "" && (rest == "" || strings.HasPrefix(rest, "#"))
}

// maximumQuoteLength limits the characters of a statement that a description quotes.
const maximumQuoteLength = 60

func (s Statement) newInsertion(edit report.SourceEdit, code, preposition string) Insertion {
	start := syntax.Start(s.node)
	quote := []rune(s.file.lines[start.Line-1])
	if end := getEnd(s.node); end.Line == start.Line {
		quote = quote[:end.Col-1]
	}
	if quote = quote[start.Col-1:]; len(quote) > maximumQuoteLength {
		quote = append(quote[:maximumQuoteLength], []rune("...")...)
	}
	if s.IsLoop() {
		preposition += " the whole loop"
	}
	// An inner block ends before an outer one, and a sync must precede the barrier that announces it.
	precedence := 2 * int(start.Col)
	if !strings.HasSuffix(code, ".barrier()") {
		precedence++
	}
	return Insertion{edit, fmt.Sprintf("Add `%s` %s `%s` (%s:%d).", code, preposition, string(quote), s.file.name, start.Line), precedence}
}

// SortInsertions returns the distinct insertions in source order.
func SortInsertions(insertions []Insertion) []Insertion {
	return slices.Compact(slices.SortedFunc(slices.Values(insertions), func(a, b Insertion) int {
		return cmp.Or(a.Edit.ComparePositions(b.Edit), cmp.Compare(b.Precedence, a.Precedence), cmp.Compare(a.Description, b.Description))
	}))
}

// ApplyInsertions returns the files of the script with insertions, which are in source order.
func (s *Script) ApplyInsertions(insertions []Insertion) map[string][]byte {
	files := map[string][]byte{}
	for name, f := range s.files {
		lines := slices.Clone(f.lines)
		for _, insertion := range slices.Backward(insertions) {
			if edit := insertion.Edit; edit.File == name {
				lines[edit.Line-1] = string(slices.Insert([]rune(lines[edit.Line-1]), edit.Column-1, []rune(edit.Text)...))
			}
		}
		files[name] = []byte(strings.Join(lines, "\n"))
	}
	return files
}

// GetOriginalLine converts a line of the result of ApplyInsertions to one of the script. An added line
// gets the number of the line before it.
func GetOriginalLine(insertions []Insertion, fileName string, line int) int {
	for _, insertion := range insertions {
		edit := insertion.Edit
		isAbove := strings.HasPrefix(edit.Text, "\n") && edit.Line < line || strings.HasSuffix(edit.Text, "\n") && edit.Line <= line
		if edit.File == fileName && isAbove {
			line--
		}
	}
	return line
}
