package readset

import (
	"bytes"
	"iter"
	"slices"

	"lakemoor.example/crashcut/internal/class/fileview"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/internal/model/trace"
)

// fileKey identifies a declaredFile in all units of an execution.
type fileKey struct {
	_      struct{} `cbor:",toarray"`
	FileID int32
	Kind   DeclarationKind
}

// Condition states whether a file has one of its versions.
type Condition struct {
	_       struct{} `cbor:",toarray"`
	File    fileKey
	Version int
	Holds   bool
}

func (c Condition) negate() Condition {
	c.Holds = !c.Holds
	return c
}

// version is the content of a file without a crash, at the start or at the end of a sequence of writes.
type version struct {
	size int64
	// cases has an index in the cases of each sector, or -1 for a sector without any.
	cases []int32
}

// declaredFile replaces the dependencies on each size and sector of a file by a few conditions.
type declaredFile struct {
	fileview.Contents
	key     fileKey
	maxSize int64
	// versions have ascending sizes in an AppendOnly file. The segment of one is the bytes by which it exceeds its predecessor.
	versions []version
	// formulas has an element for each of versions. In a Checksummed file it holds where the content equals the version. In an
	// AppendOnly file it holds where the size covers the segment, and each sector of that has its value in this or a later version.
	formulas []guard.Guard
	// openRanges has, for each of versions, the parts of its segment whose bytes the formula does not decide.
	openRanges [][]image.Access
}

// listVersionPairs yields the initial pair, and the kill after each sequence of writes. The pair is valid until the next one.
// With endsAtRewrite, a sequence also ends before a write that returns to its first offset in a file, as a new generation does.
func listVersionPairs(g *persistence.Graph, endsAtRewrite bool) iter.Seq[persistence.Set] {
	return func(yield func(persistence.Set) bool) {
		pair, hasNewWrites, isStarted := g.NewSet(), true, make([]bool, len(g.Trace.Calls))
		firstOffsets := map[string]int64{}
		for index := range int32(len(g.Trace.Events)) {
			event := &g.Trace.Events[index]
			isWrite := event.Op == trace.Write
			endsWrites := event.Op == trace.Mark || event.Op.IsDiskCall() && !isWrite
			filePath, offset := event.Path, event.Offset
			if event.Call != trace.None {
				call := &g.Trace.Calls[event.Call]
				filePath, offset = call.Path, call.Offset
				isWrite = !isStarted[event.Call] && call.Name == "write"
				endsWrites = !isStarted[event.Call] && !isWrite && call.Name != "read"
				hasNewWrites = hasNewWrites || call.Name == "write" && !isWrite
				isStarted[event.Call] = true
			}
			firstOffset, isWritten := firstOffsets[filePath]
			endsWrites = endsWrites || endsAtRewrite && isWrite && isWritten && offset <= firstOffset
			if hasNewWrites && (endsWrites || index == 0) {
				if g.CloseDownward(pair); !yield(pair) {
					return
				}
				hasNewWrites = false
				clear(firstOffsets)
			}
			if _, isWritten := firstOffsets[filePath]; isWrite && !isWritten {
				firstOffsets[filePath] = offset
			}
			hasNewWrites = hasNewWrites || isWrite || event.Op == trace.Truncate
			pair.Add(g.GetEventNode(index))
			for node, end := g.GetPersistNodes(index); node < end; node++ {
				pair.Add(node)
			}
		}
		yield(pair)
	}
}

func newDeclaredFile(key fileKey, contents fileview.Contents) *declaredFile {
	f := &declaredFile{Contents: contents, key: key}
	for _, c := range f.Sizes {
		f.maxSize = max(f.maxSize, c.Number)
	}
	versions := f.listVersions()
	for index, current := range versions {
		switch {
		case key.Kind == Checksummed:
			f.addVersion(current, f.buildSizeFormula(f.Table, current.size, current.size), 0, versions[index:index+1])
		case len(f.versions) == 0:
			// The initial bytes are never torn, whatever overwrites them.
			f.addVersion(current, f.buildSizeFormula(f.Table, current.size, image.WholeLength), current.size, nil)
			f.openRanges[0] = []image.Access{{Length: current.size}}
		case current.size > f.versions[len(f.versions)-1].size:
			start := f.versions[len(f.versions)-1].size
			f.addVersion(current, f.buildSizeFormula(f.Table, current.size, image.WholeLength), start, versions[index:])
		}
	}
	return f
}

// listVersions returns the distinct versions in their order. The first is empty if the file has no initial content.
func (f *declaredFile) listVersions() (versions []version) {
	evaluator := f.Table.NewEvaluator()
	findCase := func(cases []fileview.Case) int {
		return slices.IndexFunc(cases, func(c fileview.Case) bool { return !c.IsError && evaluator.EvaluateFormula(f.Roots[c.Root]) })
	}
	for pair := range listVersionPairs(f.Table.GetGraph(), f.key.Kind == Checksummed) {
		evaluator.SetPair(pair.Contains)
		var current version
		if index := findCase(f.Sizes); index >= 0 {
			current.size = f.Sizes[index].Number
		}
		for _, cases := range f.Sectors[:(current.size+f.SectorSize-1)/f.SectorSize] {
			current.cases = append(current.cases, int32(findCase(cases)))
		}
		isEqual := func(other version) bool {
			return other.size == current.size && slices.Equal(other.cases, current.cases)
		}
		if !slices.ContainsFunc(versions, isEqual) {
			versions = append(versions, current)
		}
	}
	return versions
}

// addVersion adds the formula that requires hasSize, and in each sector from start to added.size the bytes of one of permitted.
func (f *declaredFile) addVersion(added version, hasSize guard.Guard, start int64, permitted []version) {
	operands := []guard.Guard{hasSize}
	var openRanges []image.Access
	for start < added.size {
		end := min(start-start%f.SectorSize+f.SectorSize, added.size)
		var values [][]byte
		for _, other := range permitted {
			if other.size < end {
				continue
			}
			if value := f.getBytes(other, start, end); !containsBytes(values, value) {
				values = append(values, value)
			}
		}
		operands = append(operands, f.buildSectorFormula(f.Table, start, end, values))
		if len(values) > 1 {
			openRanges = append(openRanges, image.Access{Offset: start, Length: end - start})
		}
		start = end
	}
	f.versions = append(f.versions, added)
	f.formulas = append(f.formulas, f.Table.And(operands...))
	f.openRanges = append(f.openRanges, openRanges)
}

func containsBytes(values [][]byte, value []byte) bool {
	return slices.ContainsFunc(values, func(other []byte) bool { return bytes.Equal(other, value) })
}

// sliceSector returns the bytes from start to end, which lie in the sector with data, without trailing zeros.
func (f *declaredFile) sliceSector(data []byte, start, end int64) []byte {
	low, length := start%f.SectorSize, int64(len(data))
	return image.TrimZeros(data[min(low, length):min(low+end-start, length)])
}

// getBytes is sliceSector for the sector of v.
func (f *declaredFile) getBytes(v version, start, end int64) []byte {
	sector := start / f.SectorSize
	if start >= v.size || v.cases[sector] < 0 {
		return nil
	}
	return f.sliceSector(f.Sectors[sector][v.cases[sector]].Data, start, end)
}

// buildSizeFormula returns "the size is from minSize to maxSize" in table.
func (f *declaredFile) buildSizeFormula(table *guard.Table, minSize, maxSize int64) guard.Guard {
	return f.uniteCases(table, f.Sizes, func(c fileview.Case) bool { return minSize <= c.Number && c.Number <= maxSize })
}

// buildSectorFormula returns "the bytes from start to end, which lie in one sector, are among values" in table.
func (f *declaredFile) buildSectorFormula(table *guard.Table, start, end int64, values [][]byte) guard.Guard {
	cases := f.Sectors[start/f.SectorSize]
	if len(cases) == 0 {
		return guard.True
	}
	return f.uniteCases(table, cases, func(c fileview.Case) bool { return containsBytes(values, f.sliceSector(c.Data, start, end)) })
}

func (f *declaredFile) uniteCases(table *guard.Table, cases []fileview.Case, isSelected func(fileview.Case) bool) guard.Guard {
	var roots []guard.Guard
	for _, c := range cases {
		if !c.IsError && isSelected(c) {
			roots = append(roots, f.Roots[c.Root])
		}
	}
	return table.UnionAll(f.copyFormulas(table, roots...))
}

// copyFormulas returns the equivalents in table of formulas, which are in f.Table.
func (f *declaredFile) copyFormulas(table *guard.Table, formulas ...guard.Guard) []guard.Guard {
	if table == f.Table {
		return formulas
	}
	copies, _ := table.Import(f.Table.Export(formulas)) // Both tables have one graph.
	return copies
}

// fileState is what a declaration distinguishes of a file in one pair.
type fileState struct {
	conditions []Condition
	// tornVersions has the indexes of the versions of which the file may be an incomplete form. It is empty unless the file is torn.
	tornVersions []int
	// openRanges have the bytes that conditions do not decide, and that remain ordinary dependencies.
	openRanges []image.Access
	// hasOpenSize is the same for the size.
	hasOpenSize bool
}

func (f *declaredFile) classifyPair(pair persistence.Set) (state fileState) {
	for index, formula := range f.formulas {
		condition := Condition{File: f.key, Version: index, Holds: f.Table.Evaluate(formula, pair)}
		state.conditions = append(state.conditions, condition)
		switch {
		case f.key.Kind == Checksummed && condition.Holds:
			return fileState{conditions: []Condition{condition}}
		case f.key.Kind == Checksummed:
			state.tornVersions = append(state.tornVersions, index)
		case condition.Holds:
			state.openRanges = append(state.openRanges, f.openRanges[index]...)
		default:
			state.tornVersions = []int{index}
			return state
		}
	}
	if f.key.Kind == AppendOnly && f.versions[len(f.versions)-1].size < f.maxSize {
		state.hasOpenSize = true
		state.openRanges = append(state.openRanges, image.Access{Offset: f.versions[len(f.versions)-1].size, Length: image.WholeLength})
	}
	return state
}

// appendOpenAccesses appends the accesses that reveal what access does, given s.conditions. access is to a status or to content.
func (s fileState) appendOpenAccesses(accesses []image.Access, access image.Access) []image.Access {
	if s.hasOpenSize {
		accesses = append(accesses, image.Access{Kind: image.StatusAccess, Path: access.Path})
	}
	if access.Kind == image.StatusAccess {
		return append(accesses, image.Access{Kind: image.LinkCountAccess, Path: access.Path})
	}
	for _, open := range s.openRanges {
		start, end := max(open.Offset, access.Offset), min(open.Offset+open.Length, access.Offset+access.Length)
		if start < end {
			accesses = append(accesses, image.Access{Kind: image.BytesAccess, Path: access.Path, Offset: start, Length: end - start})
		}
	}
	return accesses
}
