package readset

import (
	"bytes"
	"math/rand/v2"
	"slices"

	"lakemoor.example/crashcut/internal/class/fileview"
	"lakemoor.example/crashcut/internal/class/guard"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
)

// conditionStepBudget bounds the search for a pair that satisfies some conditions.
const conditionStepBudget = 20_000_000

// Test is a pair in a class that rests on a declaration.
type Test struct {
	_ struct{} `cbor:",toarray"`
	// The pair is the largest without Nodes, or with IsSmallest the smallest that has them.
	Nodes      []persistence.Node
	IsSmallest bool
}

func (t Test) buildPair(g *persistence.Graph) persistence.Set {
	if t.IsSmallest {
		return guard.Cube{In: t.Nodes}.BuildSmallestPair(g)
	}
	excluded := g.NewSet()
	for _, node := range t.Nodes {
		excluded.Add(node)
	}
	return buildLargestPair(g, excluded)
}

// getDeclaredFile caches the files of the runner.
func (r *Runner) getDeclaredFile(key fileKey) *declaredFile {
	if r.declaredFiles[key] == nil {
		var contents fileview.Contents
		switch source := r.source.(type) {
		case *fileview.View:
			contents = source.DescribeFile(key.FileID)
		case *image.Builder:
			contents = fileview.DescribeHistory(r.graph, source.GetFileHistory(key.FileID))
		}
		r.declaredFiles[key] = newDeclaredFile(key, contents)
	}
	return r.declaredFiles[key]
}

// declaredReads is what a run has learned of its pair, according to the declarations.
type declaredReads struct {
	accesses   []image.Access
	conditions []Condition
	tornFiles  []tornFile
	// sectorCount is the size of the declared files that the run has used.
	sectorCount int
}

type tornFile struct {
	*declaredFile
	declaration    Declaration
	versionIndexes []int
}

// applyDeclarations replaces the accesses to declared files by conditions, and by accesses to what those leave open.
func (r *Runner) applyDeclarations(pair persistence.Set, accesses []image.Access) (reads declaredReads) {
	states := map[string]*fileState{}
	for _, access := range accesses {
		if access.Kind != image.StatusAccess && access.Kind != image.ContentAccess {
			reads.accesses = append(reads.accesses, access)
			continue
		}
		state, isKnown := states[access.Path]
		if !isKnown {
			state = r.addDeclaredFile(&reads, pair, access.Path)
			states[access.Path] = state
		}
		if state == nil {
			reads.accesses = append(reads.accesses, access)
		} else {
			reads.accesses = state.appendOpenAccesses(reads.accesses, access)
		}
	}
	return reads
}

// findDeclaration returns the declaration for imagePath, or nil. Checksummed takes precedence, because it states more.
func (r *Runner) findDeclaration(imagePath string) (found *Declaration) {
	for index, declaration := range r.declarations {
		if declaration.matchesPath(imagePath) && (found == nil || declaration.Kind < found.Kind) {
			found = &r.declarations[index]
		}
	}
	return found
}

// addDeclaredFile returns nil unless imagePath is a declared file in pair.
func (r *Runner) addDeclaredFile(reads *declaredReads, pair persistence.Set, imagePath string) *fileState {
	declaration := r.findDeclaration(imagePath)
	if declaration == nil {
		return nil
	}
	key := fileKey{FileID: r.source.FindFile(pair, imagePath), Kind: declaration.Kind}
	if key.FileID == 0 {
		return nil
	}
	file := r.getDeclaredFile(key)
	state := file.classifyPair(pair)
	reads.conditions = append(reads.conditions, state.conditions...)
	reads.sectorCount += len(file.Sectors)
	if len(state.tornVersions) > 0 {
		reads.tornFiles = append(reads.tornFiles, tornFile{file, *declaration, state.tornVersions})
	}
	return &state
}

// buildFormula returns the equivalent of c in table.
func (r *Runner) buildFormula(table *guard.Table, c constraints) guard.Guard {
	operands := make([]guard.Guard, 0, len(c.In)+len(c.Out)+len(c.conditions))
	for _, node := range c.In {
		operands = append(operands, table.NewLiteral(node))
	}
	for _, node := range c.Out {
		operands = append(operands, table.NewLiteral(node).Not())
	}
	for _, condition := range c.conditions {
		file := r.getDeclaredFile(condition.File)
		formula := file.copyFormulas(table, file.formulas[condition.Version])[0]
		if !condition.Holds {
			formula = formula.Not()
		}
		operands = append(operands, formula)
	}
	return table.And(operands...)
}

// findDeclaredClass returns a run of s whose class rests on a declaration and has pair, or nil.
func (r *Runner) findDeclaredClass(s *Search, pair persistence.Set) *Run {
	isViolated := func(condition Condition) bool {
		file := r.getDeclaredFile(condition.File)
		return file.Table.Evaluate(file.formulas[condition.Version], pair) != condition.Holds
	}
	for index := range s.Runs {
		if run := &s.Runs[index]; len(run.Declarations) > 0 && run.agreesOnNodes(pair) && !slices.ContainsFunc(run.Conditions, isViolated) {
			return run
		}
	}
	return nil
}

// chooseTests returns pairs of class that tear files in different ways.
func (r *Runner) chooseTests(class constraints, files []tornFile) (tests []Test) {
	table := guard.NewTable(r.graph) // The pairs must not depend on the earlier runs of the unit.
	solver, formula := table.NewSolver(), r.buildFormula(table, class)
	addTest := func(damage guard.Guard, isSmallest bool) bool {
		var model guard.Cube
		if solver.Solve(table.And(damage, formula), conditionStepBudget, &model) != guard.Satisfiable {
			return false
		}
		test := Test{Nodes: model.Out}
		if isSmallest {
			test = Test{Nodes: model.In, IsSmallest: true}
		}
		isEqual := func(other Test) bool { return other.IsSmallest == isSmallest && slices.Equal(other.Nodes, test.Nodes) }
		if !slices.ContainsFunc(tests, isEqual) {
			tests = append(tests, test)
		}
		return true
	}
	var seed uint64
	for _, node := range slices.Concat(class.In, class.Out) {
		seed += uint64(node)
	}
	random := rand.New(rand.NewPCG(seed, 0))
	for _, file := range files {
		for _, index := range file.versionIndexes {
			hasSize := file.buildSizeFormula(table, file.versions[index].size, file.versions[index].size)
			offsets := file.listChangedOffsets(index)
			// The first test keeps the size, and loses all data that it can.
			if len(offsets) == 0 || !addTest(hasSize, true) {
				continue
			}
			for _, offset := range []int64{offsets[random.IntN(len(offsets))], offsets[0], offsets[len(offsets)-1]} {
				end := min(offset+file.SectorSize, file.versions[index].size)
				isIntact := file.buildSectorFormula(table, offset, end, [][]byte{file.getBytes(file.versions[index], offset, end)})
				addTest(table.And(hasSize, isIntact.Not()), false)
			}
			for _, size := range file.chooseShorterSizes(index, random) {
				addTest(file.buildSizeFormula(table, size, size), false)
			}
		}
	}
	addTest(guard.True, true)
	return tests
}

// listChangedOffsets returns the sectors in which the version at index differs from its predecessor, within its segment if it has one.
func (f *declaredFile) listChangedOffsets(index int) (offsets []int64) {
	var previous version
	if index > 0 {
		previous = f.versions[index-1]
	}
	current, start := f.versions[index], int64(0)
	if f.key.Kind == AppendOnly {
		start = previous.size - previous.size%f.SectorSize
	}
	for ; start < current.size; start += f.SectorSize {
		if end := min(start+f.SectorSize, current.size); !bytes.Equal(f.getBytes(previous, start, end), f.getBytes(current, start, end)) {
			offsets = append(offsets, start)
		}
	}
	return offsets
}

// chooseShorterSizes returns a random one and the largest of the sizes at which the version at index can be cut off.
func (f *declaredFile) chooseShorterSizes(index int, random *rand.Rand) []int64 {
	var minSize int64
	if f.key.Kind == AppendOnly && index > 0 {
		minSize = f.versions[index-1].size
	}
	var sizes []int64
	for _, c := range f.Sizes {
		if !c.IsError && minSize < c.Number && c.Number < f.versions[index].size {
			sizes = append(sizes, c.Number)
		}
	}
	if len(sizes) == 0 {
		return nil
	}
	slices.Sort(sizes)
	return []int64{sizes[random.IntN(len(sizes))], sizes[len(sizes)-1]}
}
